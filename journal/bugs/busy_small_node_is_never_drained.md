# A busy node with little memory was never drained

**How it showed.** With `FERRY_MEMORY=64MiB`, fifteen ranks put to one part as fast as they could. Its node was not drained in 12 s, and without
that setting it was. Both copies stayed whole, but a machine that had been warned could go before its memory had moved.

**Cause.** The writes that a third copy lacks are queued for it, and no writer waited for that, since a paused node must not stop healthy memory.
At `LaneLimits::third_copy_backlog` the move was given up and begun again. Under a small limit that is only a few MiB, less than a stream of
writes has under way. With any limit, writers got there if the mirror was faster than the third copy for long enough.

**Fix.** From half of that backlog, an acknowledgement of the mirror counts only once the third copy has the same writes. The windows and the quota
then slow the writers down, each in its turn. No acknowledgement is held for more than a quarter of a lease, and none for a node that has been
silent so long. Writes that the mirror lacks too no longer count as backlog. The bound now also [shrinks with the machine](agent_memory_is_not_counted.md).

Refusing writes was rejected. Every node is let in with one write whatever the quota says, and that is enough to outrun a third copy.

**Test.** `BusyMoves.WritersDoNotOutrunAThirdCopy` and `WritersSoonStopWaitingForAThirdCopyThatIsSilent`, in the simulator, and
`InAControlGroup.ABusyNodeCanBeDrained`. The job above is now drained in a few seconds.

**Cost.** While a busy shard moves, its writers go at the pace of the new copy. If that node falls silent with a large backlog, they wait
once for a quarter of a lease. A third copy may hold as much more as the log does. Not measured.

**Attack.** A reviewer who did not write it followed held acknowledgements through swaps, handovers and a third copy that is given up, and found
none that counts too soon or stays held. Halcyon ran 15 times with `FERRY_MEMORY=64MiB`, while a node was drained, one was paused and, in most runs,
one was killed. Every drain ended, and every check passed.
