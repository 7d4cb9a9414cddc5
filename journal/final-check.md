# The final check, as users meet ferry

**Problem.** CI runs none of these: the reproducers of earlier bugs, the last release's programs and saves, other people's programs on
`libarmci`, an installation in a fresh system, and the fuzzers. Someone who had not written the code ran them, all side by side on six cores
of a crowded machine. So no time here means anything. [The earlier such check](as-users-install-it.md) was at `e609ddb1`.

## Results

| What | At | Result |
|---|---|---|
| The 192 reproducers of earlier bugs, on an installed ferry | `a403c81a` | 191 are gone, and one shows |
| The same | `6b361cc8` | 190 are gone, and two show |
| The seven examples of `a449618c` | both | Six pass unchanged. `hartree_fock.py` is refused with the changelog's step in the message, and gives Psi4's energy with `FERRY_INPUTS=none` |
| `sum.c` and `gram.f90`, linked with the release and run on the new libraries | both | They pass |
| Saves that a build of `a449618c` wrote | both | Every byte is the same, on 1, 3 and 4 ranks and without a job. Halcyon resumes from them and verifies |
| The stored saves of `d9f0e9b`, `6bee394d` and three later commits, in `tests/saves` | `a403c81a` | 45 of 45 tests pass |
| `scripts/ga-tests` | `a403c81a` | 134 of 134 runs pass |
| NWChem's five inputs, on 4 nodes of 1 rank | `a403c81a` | All 14 energies are within 4e-11 hartree, also through 47,831 resets of connections |
| `pip install git+file://...` in a new venv, with Debian's NumPy | `a403c81a` | Halcyon verifies on 4 nodes of 2 ranks, and `power.py` prints the README's number |
| Both demos, in a minimal Debian 12 that has only what the script installed | `a403c81a` | They pass |
| `scripts/test` in that Debian | `a403c81a` and the fix below | Only in part: see the end |
| `scripts/fuzz 300` | `a403c81a` | No finding in eleven targets, but they had little of the cores: from 2,928 inputs (`lifeline`) to 87,857 (`packing`) |

The release's saves were the samples of `tests/saves`, and seven global arrays of up to 37 MiB, alone and in one checkpoint: exact, relaxed,
unmirrored, complex with tiles that overhang, bytes, truth values and an empty one.

## The two reproducers that show

**`newcomer_with_other_module_adds_to_sums`** edits an input file in mid-run, and gets a wrong total with status 0. Its runner sets
`FERRY_INPUTS=none`, which for this program is untrue. With `FERRY_INPUTS=input.txt` the total is right, and without the setting the first
entry point is refused. An edited module is caught under `none` too. This is [the rule for inputs](../docs/coming-back.md#inputs), and the
README lists undeclared files among the causes of wrong answers.

**`half_failed_machine_expels_others`** passed at `a403c81a`. At `6b361cc8` one of its three jobs did not finish in 88 s, with no healthy rank
expelled and no data lost. It keeps no logs, so a copy that does was run. Of 18 jobs at `6b361cc8` two did not finish, both when twelve jobs
shared the cores, and of three at `a403c81a` none. In those two, one and two nodes of the half-failed machine were never expelled, and
collectives waited for them. That is what [`half_failed_machine_keeps_a_node`](../tests/open/half_failed_machine_keeps_a_node.sh) shows, which
the release listed too, but for its being two nodes once. These are too few jobs to say whether the rate has changed. It is not mended.

## What was mended

With Debian's `openmpi-bin` and without `libopenmpi-dev`, CMake stopped. That `mpicc` names a folder of headers that is not there, and FindMPI's
trial of it is a fatal error, even with `QUIET`. The build now asks the wrapper for its folders first, and leaves `libferry-armci` out.
Compiling a file with `mpicc` would be a wider test, but would also refuse a wrapper whose compiler is absent and whose headers FindMPI can use.
The test `mpi_without_headers` failed before. In the fresh Debian with the real package, CMake stopped before and configures now.

## What was not run

- In the fresh Debian, `scripts/test` installed its packages, configured the plain build and made 140 of its 1,002 steps. `asan`, `tsan` and `lean`
  were configured and stopped. **No test ran there,** and the linters saw one file. apt had `bookworm-security`.
- Nothing but the reproducers, the examples and the release's saves was repeated after `a403c81a`.
- No new saves were made with `d9f0e9b` or `6bee394d`. The programs in the release's documents were not run.
- NWChem did not run with several ranks on a node, and pip did not fetch NumPy.
