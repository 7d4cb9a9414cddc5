# A new child's signal handler wrote to its parent's buffer

**How it showed.** The tester who attacked [the fix for collectors](fork_deadlocks_with_collector.md) found it, and that fix had let it back in. A child got a signal before it had run, and its handler
stored to a buffer. In about 150 forks of 200 that changed the rank's bytes.

**Cause.** The signal is handled before ferry has put the child's copies in place.

**Fix.** A child does not inherit the shared pages at all (`MADV_DONTFORK`).

**Test.** `Lifetime.AChildNeverHasItsParentsBuffers`.

**Cost.** A child that touches a buffer so early crashes. So does one that was forked without the handlers, as by `_Fork`.

**Attack.** The tester who found it, and who had proposed this fix, reran the script: no child of 200 changed the rank's bytes. The scripts of five earlier bugs with forks stayed right, as did nested
forks and forks in a timer's handler. The test fails without the fix. A buffer that was withdrawn from a get was not tried.

**Attack.** A tester who did not write it found one harm that the fix caused: a child crashed if it forked in such an early signal handler, or after `_Fork`, though it touched no buffer.
That fork tried to copy the missing pages. The rank's bytes were safe. The rest held: forks while buffers were freed and their pages used again, with 30,000 buffers, with buffers taken back from
abandoned gets, and after `ferry_finalize`; `system`, `popen`, `posix_spawn` and `vfork`; Python's `subprocess` and `multiprocessing`; MPICH and Open MPI. With 70,000 buffers, more than
`vm.max_map_count`, a child that read them all crashed, as it did just before the fix. The new test fails without the fix and passed 30 times of 30 on two cores. `Lifetime.*` passes under the sanitizers.
