# ferry as users install it

**Problem.** CI runs in a checkout, on a machine that has gathered packages, with one version of each C++ library. It cannot see a
missing package, a newer compiler, or a program that was written for the last release. These were tried from outside.

## Results at `e609ddb1`

| What | Result |
|---|---|
| `scripts/ga-tests` | 134 of 134 runs pass |
| NWChem's five inputs, on 4 nodes of 1 rank | All 14 energies are within 4e-11 hartree, also through 18,268 resets of connections |
| The programs in five documents of `6bee394d`, and its five examples | They pass unchanged |
| Saves that builds of `6bee394d` and `d9f0e9b` wrote | Every byte is the same in C, and in Python with NumPy 1.24 and 2.5, on 1, 3 and 4 ranks and without a job. Halcyon resumes from both |
| `pip install git+file://...`, and the wheel that it built, with the source removed | Halcyon verifies. The wheel also runs on Python 3.13 |
| Both demos, in a minimal Debian 12 that has only what the scripts installed | They pass |

The saves had uneven and empty parts of up to 37 MiB, exact and unmirrored segments, and ten arrays, among them records and tiles that
overhang an edge.

In that Debian, `scripts/test plain lint` ran only in part, and at `12cdf7df`: the build, the linters, and 222 of 1,453 tests, from every
group. All passed but four that needed xz. The sanitizers' and the lean build were not made there.

## What it found

| Fault | Why CI missed it | What was done |
|---|---|---|
| The `ferry` command did not build with fmt 12 | Debian's fmt has `join` in both headers | One include, and the test `new_fmt` |
| A spdlog with its own, older fmt failed far into the build | Debian's uses the system's fmt | CMake refuses it, and says how to build another |
| The tests could not unpack the stored saves | The machine had xz | `xz-utils` is in `scripts/packages` |
| apt had no `clang-tidy-22` | It is only in `bookworm-security`, which debootstrap leaves out | The message names that suite |
| A Fortran binary of the release died at its first barrier, on a missing symbol | Tests compile their programs | A new soname, and a step in the changelog |
| CMake 4.4 warned of `..` in a destination | Debian has 3.25 | The path is normalised |

A wrong guess was that compiling the one file that had failed with GCC 16 said enough about new toolchains. It passed, and only a whole
build showed the two faults of fmt. With that include, `93f4b593` builds with GCC 16.2, fmt 12.1 and OpenSSL 3.6, unoptimised and without
the tests, and Halcyon verifies.

## What stays as it is

**clang-tidy 22.** Version 19 is in Debian's main suite, but took 120 CPU-seconds for ten files where 22 took 33. The linters take 970
already, and Debian's container image has the security suite. In a root without it, `scripts/test` still fails at `lint`.

**fmt beside spdlog.** Using only spdlog's copy would accept every spdlog. That changes about 30 files, and was not tried.

**A loop that polls `failed_ranks()` never hears of a death.** The release defines that list as of the last collective. Programs divide work
by it, so all survivors must have the same one. Nor should a get from a dead rank fail, since its memory outlives it. Such a loop needs
`dead_ranks()` or `wait_until`.
