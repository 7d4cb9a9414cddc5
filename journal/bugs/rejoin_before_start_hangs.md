# A machine that rejoined before the job had started made it hang

**How it showed.** A machine crashed while it waited for the others, and came back with `--rejoin`. The first collective never ended.

**Cause.** Its empty agent was the first of that node in the log. So it passed for the original one, whose ranks are alive.

**Fix.** Before it starts an agent, a launcher with `--rejoin` appends the death of one that never ran. That fails the node's ranks if
the node has never joined, and is void otherwise.

**Test.** `launcher.Folder.AMachineThatCrashedBeforeTheStartRejoinsWithoutItsRanks`.

**Cost.** One more event for each node that rejoins.

**Attack.** A reviewer who did not write it ran the case with etcd and with one keeper, read the change, and found nothing.
