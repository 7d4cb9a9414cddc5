# A machine took a live keeper for dead

**How it showed.** A machine had been using the log in the folder, which filled up or hung for over twice `FERRY_EXPEL`. Then the folder sent it back
to the keeper. That was alive, but the machine said at once that the log was out of reach, and ended with its copies. By reading, the same could follow
a long outage of the job's etcd, since the limit is 15 s shorter once the log has moved.

**Cause.** The keepers are called only in the last rounds before the limit, and each round goes by the calls of the one before. A count that was
already beyond the limit met a round without any calls, and no answers meant death.

**Fix.** A launcher gives up only if it had called the keepers in the round before (`JobStore::is_lost`).

**Test.** `launcher.FolderWithEtcd.AMachineThatItSendsBackLateDoesNotTakeTheKeeperForDead`.

**Cost.** Half a second more, in those cases, before a keeper that is dead is given up.

**Attack.** A reviewer who did not write it ran whole jobs whose folder hung, or gave `EIO` or `ESTALE`, for longer than that limit, with the keeper alive, paused or killed.
With [one more fix](failing_folder_and_dead_keeper.md), no healthy machine gave up.
