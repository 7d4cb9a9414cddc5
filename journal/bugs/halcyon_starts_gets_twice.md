# Halcyon started gets twice, and gave wrong answers

**How it showed.** On real machines, without a fault, `halcyon --prefetch 0` ended with `verified=no` in 11 runs of 12. So did `--gets-per-task 33`
on a crowded machine, since its default depth is 0 too.

**Cause.** `Fetcher` kept the number of the next task to start early. At a depth of 0 that fell behind, and named the current task. Its gets were started again, into spare
blocks, and the first requests were overwritten. Nobody waited for those, so a late one landed in the operands of the next claim's first task. The library did as it was told.
No test had tried a depth of 0, and none had links on which one reply overtakes another.

**Fix.** The counter is gone: which tasks to start follows from the task and the depth. One function starts every get, and throws if its place is taken. So the
same mistake now fails each run, and not only one with a late reply.

We read the rest of Halcyon, `apps/bench`, `bench/peers` and `examples` for a request that nobody waits for, or a buffer that is used again too soon, and found none.

**Test.** `halcyon.drawn_options.*` draws all of Halcyon's options and its machines from a seed, on [delayed links](../rig.md#delay). It fails if `--help` lists an option that it
does not draw. Of seeds 1 to 48, `a449618c` gave `verified=no` for 33 (51 gets a task) and 44 (`--prefetch 0`). That depends on timing: in four more runs of each,
44 failed three times and 33 never. So `halcyon.starts_each_get_once` counts the bytes, which always show it: 112 KiB an operation before, and 64 now.
With the fix, seeds 1 to 300 all verified.

**Cost.** None. A depth of 0 sends fewer bytes than it did.

**Attack.** None yet by anybody else.
