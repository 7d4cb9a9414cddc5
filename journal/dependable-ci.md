# A CI that holds

**Problem.** CI refused three of five versions, for seven failures. Three faults came before their scene was ready, two tests
were starved of cores, one verdict was a line of a log, and one limit lay inside the noise. Two of them found real faults, so
failed tests are not retried. The flakes failed in 1 to 5% of runs, and one green run says little about such a test. But no
test could run beside itself, so 300 runs of one that sleeps for 20 s took 100 minutes.

## Each test apart

`tests/schedule/apart` gives a test its own processes, network, System V IPC, `/tmp`, `/var/tmp`, `/run`, `/dev/shm` and notes of disks.
[Processes alone had been rejected](ci-time.md), since names made of a process id would collide in `/tmp`. Both together work.

| Choice | Why |
|---|---|
| An init of its own, and not `unshare --fork` | A test that is process 1 ignores signals that it has no handler for, and adopts orphans. And an init cannot die of its own signal, so the verdict goes out through a pipe. A crash must not pass for an expected failure. |
| The init stays while any process has the output open | ctest waits for such a process, so a test that leaves one times out. Ending the namespace would have hidden that. |
| Ids start at 10,001 | A test that looks for an id in a message would find 5 anywhere. |
| The test leads a process group | Otherwise `getpgrp` gives 0, and `ferry bench` would start its jobs in groups of their own. |
| `/tmp` is a new folder of the real one, and no tmpfs | Syncs and the page cache are part of the workload of saves and of the folder's log. |
| What the command, the environment or the checkout name in `/tmp` is mounted back | A checkout or a prefix may lie there. |
| A test that would start in the build tree starts in its own `/var/tmp` | Some save to relative paths. An overlay of the tree would cover absolute ones too, but changes the kind of disk that saves see, and would lose what fixtures install and the inputs that the fuzzer finds. |

It costs about 0.1 CPU seconds a test. With an agent that was made to leave a process behind, `Run.ANormalEndLeavesNothing` and
`Run.AKilledLauncherLeavesNothing` both still fail. 354 tests from all suites passed in it unchanged. Only `Bindings.FortranSurvives`
had named a path in the build tree. `fuzz` still builds there, so it cannot run beside itself.

## `scripts/stress`

It is the same pool, with each test in it 300 times. That finds a flake of 1% with a chance of 95%. A new test has no line in
`costs.tsv`, and would count as two cores, so each first runs once and is measured. The copies then book all cores, at no less than
0.15 each, beside a busy loop for every two cores. Copies of a test that sleeps would be no load by themselves.

A changed test is one whose command names a changed file, or a GoogleTest case with a changed line. A change elsewhere in a
source file counts for all its cases. Which tests use a shared helper is not traced: for `scene.sh` it would be 370. The script names such files.

Its first failures were `Permission denied`, from a build that linked `ferry` again during the runs.

## Two phases

A lease of half a second makes every job with faults a test of time, and cores are booked by average use. So what only computes runs first.

| Rule for the first phase | Verdict |
|---|---|
| By measurement: a test that keeps a core busy | It takes in `check.machines` and the rig's overloads, which are the ones that starve. |
| By the command: no `--survive`, or no launcher | Scripts hide their commands, and many tests pause a node in a job without that option. |
| **By a label of the folder** | A new test of the simulator or of behaviour inherits it. Four single tests have it too: pip, the fuzzer, the model and the lean build. Whatever has none, or asserts on time, is in the second phase, so a mistake costs only time. |

The tests of behaviour are real jobs, and one was starved. So what starts no job at all runs at nice 15, and they at 5.

Both phases are one run of ctest, so there is one summary, and its options work as before. `end_of_first_phase` depends on the first
phase, which orders without judging, and is a fixture of the second. Two runs would have needed a summary of our own.

## Time

The goal was 15 minutes, from 25. These are from a model that packs the times of `costs.tsv`. It gives 1,331 s for tests that took about 1,150.

| Each on top of the one before | First phase | Second | Three tests that run alone | All |
|---|--:|--:|--:|--:|
| Before | | 1,115 | 215 | 1,331 |
| No simulator under ThreadSanitizer | | 998 | 215 | 1,213 |
| Two phases, the first on all cores, and the linters on eight | 329 | 562 | 215 | 1,106 |
| pip finds the demos' objects in ccache | 298 | 562 | 215 | 1,075 |
| `costs.tsv` has the 91 tests that it lacked | 298 | 528 | 215 | 1,041 |
| Not taken: no extra core for tests that assert on time | 298 | 483 | 215 | 997 |
| Not taken: the second phase on all cores too | 298 | 362 | 215 | 876 |

ctest itself, with sleeps for tests, took 396 and 685 s for the third row's phases, on a busy machine at eight times the speed.

So about 20 minutes are to be expected, and the goal is missed. Builds and tests are still near 30,000 CPU seconds, which is 15 minutes with
no core idle. The last two rows would spend the slack whose lack made CI refuse those.

The simulator is also a quarter of ThreadSanitizer's build. CI had no ccache, so pip compiled everything again, for 1,020 CPU seconds. In a trial it
found all 30 files of two libraries, in 2 CPU seconds in place of 45. conda's packages now arrive during the builds.

| Tried or weighed | Result |
|---|---|
| Precompiled headers for each large target, only under the sanitizers | Ten files took 83 s without and 67 with, three of them longer, and each header took 4 to 18 s. That is perhaps 20 s of the run, on a noisy sample. |
| `-O1` for tests and the launcher | 3 to 37% of four files. It would change what ships, or the pace of a test's loops. |
| Another linker | All links of a build take 40 of its 4,090 s. |
| Builds beside the first phase | Each of them fills the machine already. |
| One translation unit for each target | Not tried. Parsing is 35 to 75% of a file's time, so it should gain most. But names in anonymous namespaces would have to differ across files, for good. |

## Waiting for a state

`tests/support/state.sh` waits on the pid file and on `ferry status --json`. Converting a story showed, by reading, a wait that need not wait:
`members_without_nodes_never_move_log` took "is mirrored, and has two copies" for the end of a repair, but `ferry status` says that of any part of the
memory. It now demands that no byte is unprotected. The status does not say where the log is, so that is still read from the launchers' lines.

## Causes of failures by chance

CI shows only the end of its output, and so a failure once came without its reason. `tests/schedule/report.py` now ends a run with the last 20 lines of each
failed test, and with the first complaint of GoogleTest or a sanitizer, which can lie far above those.

| Test | Failed | Cause | Change |
|---|---|---|---|
| `stories.python_local_write_is_applied` | 4 of 128 runs under load | It had 100 tries to stop a rank within a write. One in 17 hit, and fewer under load. No answer was wrong. | It goes on until one hits. Old values now fail it in any try, and not only in the one that waited. |
| `launcher.Leaving.ThreeMachinesOutliveAMemberAndThenAnotherMachine` | 1 of 150 | The killed member was the leader, and the election took so long that its launcher started it again. etcd was then whole, and the log rightly stayed. | A member that is to stay dead loses its disk too. |
| `stories.frozen_machine_reads_firm_seal` | 6 of 12, in one stall | [A fault of the cache](bugs/firm_get_misses_cache.md), which showed if the node was woken two seconds late. | The library is mended, and the story always shows that case. |

**The member that came back.** The failed run had the line of the restart. With the leader killed on purpose, 7 of 40 runs restarted it, and in 4 of those the log stayed. With another
member paused until the restart, it stayed in 12 of 12. The guess that the others had to miss the member three times was wrong: its launcher announces the death, but in the log, which is silent just then.
Nor did a launcher that leaves a late member hide anything. `EtcdOutlivesACrashAfterOneMemberHasDiedAndOneHasLeft` once waited in vain for three members, which a restart explains too, though that run's output is lost.
To accept either outcome would have left the move untested in some runs. The restart has its own test, `ThreeMachinesOutliveAnotherMachineAfterAMemberHasStartedAgain`.
That test passed 30 runs and then failed 3 of 20: it asked the members for their leader, but the log had left them. It now asks `ferry status` what the job outlives.

**The search.** Some 1,480 tests ran 8,900 times, a fifth of those under a sanitizer, on six cores that were overbooked, and found nothing else. The youngest 124 ran 22 times each, and the other new ones
mostly 12 times. Older ones ran once, so this says little about any one of them. Two runs of ctest that discover a GoogleTest program's tests at the same moment list each test twice.
