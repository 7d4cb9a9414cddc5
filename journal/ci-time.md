# CI's time

**Problem.** `.ci/run` took 41 minutes on 32 cores. Five flavours were built and tested in turn. Each test was given four
cores and each fault test eight, so four fault tests ran at a time, and they mostly sleep. The goal was 15 minutes, with
no test dropped and no limit, seed or workload changed.

All figures below were taken on 32 virtual AMD EPYC cores that other work kept at a load of 35 to 200. So they are CPU
seconds where possible, and the times by the clock are those of a model.

## Where the time goes

`tests/schedule/measure.py` adopts a test's orphans, so the CPU time of killed launchers' children counts too.

| | CPU seconds at first | Afterwards |
|---|---|---|
| Building: plain | 2,700 | the same |
| Building: asan and tsan | 3,700 and 2,150 | an eighth less, by a sample |
| Building: lean | about 900, a guess | the same |
| Tests: plain and open, without the next two | 2,900 | the same |
| `Bindings.Pip`, which builds ferry again | 1,160 | the same without ccache |
| `fuzz`, of which 430 are its build | 580 | the same |
| Tests: asan | 3,700 | the same |
| Tests: tsan | about 9,300 | 5,600 |

The first guess was that this is only a matter of scheduling. That was wrong. The sum was 27,000, or 14 minutes of 32 cores
with not one idle. It is true of the plain fault tests: 457 of them took 910 s and 510 CPU seconds, and were given 7,300. But the
twelve parts of `sim.scenarios` under ThreadSanitizer took 3,900, more than all plain tests together.

## Each change

The first four rows are from a model of ctest that was fed each test's measured time. Those times are long for the load, so it
overstates the old way.

| Change | Its gain by itself |
|---|---|
| Each test's true need of cores | The tests' 2,520 s fall to 800. |
| The longest first | 2,520 s fall to 2,360. |
| One pool for all flavours | 2,520 s fall to 2,505: alone it is worth nothing, since the cores were all reserved. |
| Those three together | 528 s, where a perfect packing would take 517. Without the order it is 550, and by seconds alone 549, because wide tests starve until the end. So the order is by seconds times cores. |
| LLVM's runtime of ThreadSanitizer | 3,700 CPU seconds, or 115 s. On equal samples, 10.2 fell to 5.6 in the simulator and 20.4 to 10.8 in a real job. |
| GCC collects no garbage below 1 GB, in sanitized builds | 12% of nine files' time (108 and 111 against 96), so about 20 s. The largest compiler takes 1.1 GB in place of 0.74. |
| pip's build finds the objects of `build/`, if there is ccache | Up to 1,000 CPU seconds, or 30 s. A trial on 26 files hit all. It misses where ccache has a `base_dir`. |
| Two builds at a time, each with all cores | Not measured. It fills the cores that one leaves idle at its start and end. |
| A network and a `/dev/shm` for each test | No time. It lets dozens run at once with fixed ports, and leaves no files behind. |

The demo's build is the first part of the plain one, with the same flags, so nothing is compiled twice there. The demos
run alone for some 15 s, since they must show that a new user's packages are enough.

**The pool is ctest's.** `tests/schedule/plan.py` copies each build's list of tests into one folder, and gives each a cost and its
share of two resources, cores in tenths and memory. A runner of our own could have reserved cores for a wide test that waits.
But it would have had to judge tests as ctest does, and to take its options. `schedule_test.py` checks that no verdict changes. A
wrapper that turned a signal into an exit status would have let a crash pass for an expected failure.

**A test's need** is its CPU time over its time, and at least 0.3 cores. One core is kept spare, so on two cores at most three of the
lightest tests run together, and every other test alone.

**Tests that assert on time** get a core more than they use, and all others run at nice 5. Pinning them was rejected: an agent chooses its number of
lanes by the cores that it may use, so that changes the workload. A class for idle work was rejected too, since
`faults.Scheduling` skips itself there.

**No test runs beside itself.** `ferry status` and `ferry drain` find jobs through `/proc`, in every namespace, and some tests
name their job. Namespaces of processes would hide them, but names made of a process id in `/tmp` would then collide. [That came later](dependable-ci.md), with a `/tmp` for each test.

**ThreadSanitizer.** 60 to 85% of those tests' time was in `libtsan`, of which GCC 12 has a copy from before LLVM rewrote it.
The calls that the compiler inserts are the same, so `cmake/thread_sanitizer.cmake` only changes what is linked. The runtimes of clang
14 and 22 were equally fast, and the first was a dependency already. The test `planted_race` shows that it still reports. Building
with clang was the other way, but clang 14 cannot compile the tests' ranges. A build with clang 22 was begun, and given up once
the runtime alone had done it.

## Runs

| Run | Result |
|---|---|
| All of `.ci/run`, with the plain build mostly in ccache, at a load of 100 to 270 of which it got 13 cores | 26 minutes and 20,600 CPU seconds. Of 3,205 tests, one failed on a call without a benchmark, and one part of `sim.scenarios` under ThreadSanitizer met its 300 s, with less than one core for its four processes. |
| asan and tsan, planned for 19 cores | All 1,905 passed or skipped themselves, in 620 s. |
| plain, open, lean and lint, planned for 16 cores | All 1,171 passed, in 375 s. |
| The launcher's, store's, lifetimes' and inspection's tests and the linters, on two cores | All 328 passed, in 709 s. |
| All of `.ci/run` in a fresh clone, without ccache, on a quiet machine | **798 s:** 63 for the demos and their build, 204 for the four builds, and 530 for 3,314 tests. [One test that raced](errors-in-tasks.md#a-death-that-nobody-has-heard-of-yet) failed. |
| The same, with 3,325 tests | 844 s. [A test of shedding](bugs/speed_tests_hide_losses.md) failed. |

The estimate from 23,500 CPU seconds had been 13 to 14 minutes. CI is bound by the processor: every 1,900 CPU seconds of new tests or code
cost a minute. `costs.tsv` is from that quiet run.

## What did not pay

| Tried, on a few files | Result |
|---|---|
| Precompiled headers | 6 to 28% less for five files and 30% more for one, and 3 to 11 s to make each. No header stands out, and most of the time goes to templates. They also hide missing includes, and ccache must be loosened for them. |
| `-Og` or `-O0` under AddressSanitizer | A third less for tests' bodies, but the linker may then take their slow copies of inline functions for the simulator. |
| Calls in place of inline checks in large functions; `-g0`; no tracking of variables; huge pages for the compiler's heap | Each within the noise, which was 5 to 10%. |

Still to be had: each of the 13 files of `src/cli` compiles all of CLI11, for up to 20 s, in five builds. And the simulator's scenarios
have one thread, so ThreadSanitizer can find no race in their 2,400 CPU seconds.

## A flake

`launcher.Leaving.TwoMachinesOutliveTheirKeeper` failed once, alone in its network, with `cannot listen on 127.0.0.1:50933: Address
already in use`. By reading, the keeper closed the socket with which it had chosen its port, and bound others to port 0 before it listened there again.
It keeps that socket now.

The whole run also left four janitors of the asan build asleep on a futex, at what looks like the address of AddressSanitizer's
allocator. No test failed of it. The guess, which is not proven, is that another thread of the launcher held that lock at the fork.

## Current Python packages

`scripts/test conda` was at first no default, because its result changes without a commit. But then nobody ran it, and users meet those packages first. So it is one on a large machine. Its first run, on NumPy 2.5 and Zarr 3.4, failed
three cases in 33 tests.

## A slower machine

A run at `bfd952c3` took 2,962 s where about 1,700 were expected, and failed three tests. Only their names were kept, so each was made to fail again under load.

| Test | How it failed again | What was done |
|---|---|---|
| `behaviour.doubted_clocks@tsan` | It met its 900 s after 510 of its 537 cases, with none stuck. It takes 210 to 310 s in a full run here, and `two_nodes` nearly as long. | Both run in three parts, with the same cases. Each part has the whole limit, which only guards against hangs. |
| `StoppedHolder.AWriteWithinTheNodeSaysSo…@tsan` | In 9 runs on one crowded core, the rank never stopped. Just after a pause its node has no lease, so `stop_at_first_store` protected an access's copy, and the agent made the write. | That step waits until accesses are in place. |
| `check.machines` | In all of 25 jobs at a load of 200, before their first fault. Its five jobs need seven cores, and their load does not let up, so with less they fall behind for good. The losses that it reported came after it had given up and was killing the job. | It and `check.local` run alone. They had begun beside the heaviest tests, and at their low priority. |

That shows how `check.machines` can fail, and not that it failed so there. The pool also books only three quarters of the cores now, since a test that
mostly sleeps needs more of a slower core. The tests then take about 25 minutes.

**`nice` ranks tests only within one session** where the kernel groups by session. Against other work on the machine, the whole pool counts as one process.

`FolderLog.ThatTakesNoWritesStillConfirms` failed once in 40 runs on one core. Its two writers appended the same event, and a batch that is already in its place counts
as written, as NFS requires. They append different ones now.

`Repair.OneThatAdvancesOutlastsTheTimeoutOfAFenceAndAGet` failed once, when its get gave `FERRY_OK`. By reading, the failover is counted before the lane closes the gate, and a get in between rightly reads the old value.
It is now repeated while it gives the old value, and must then time out.

`Folder.ALauncherThatWasReplacedDoesNotOutliveTheJob` failed at `57b06b91`, and again in 2 of 240 runs. It stopped a launcher as soon as the ranks had spoken, and then waited for that launcher to put its
node's port in the pid file. Two more tests had the same race. Their fixture now waits for the file first, as that of `Leaving` did already.

`Machines.OneThatWasExpelledDoesNotBelieveAnEtcdThatHasForgottenIt` failed once at `30ce89fc`. It demands that two machines are named as knowing more, but cut them off as soon as one had heard the news.
It now waits for both.
