# On a fresh Debian, `pip install .` and `scripts/test` failed for want of make

**How it showed.** In a new Debian 12 root, `scripts/test` failed in `Bindings.Pip`: CMake found no build program.

**Cause.** The scripts install Ninja and no make, but pip's build left CMake at its default generator.

**Fix.** Where there is no make, pip's build uses Ninja.

**Test.** The last step of `Bindings.Pip`.

**Cost.** None.

**Attack.** A reviewer who did not write it ran that step five times each under Debian's Python and another, mostly on two cores. It always
passed, and it failed without the fix. It shows only what CMake is told: the reviewer did not build without make.
