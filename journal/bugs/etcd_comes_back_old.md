# An etcd with an old disk confirmed a machine that had been expelled

**How it showed.** The etcd of `--etcd` was restored from a backup while an expelled machine was paused. That machine woke, was
confirmed as a member, and read a value that had long been overwritten. One member of three with an old disk can do the same, if it
makes a majority with one that lags.

**Cause.** A launcher knew only the revision that it had reached, and never noticed that the store had gone back.

**Fix.** Each launcher keeps the batches that it has read (`store/etcd_history.h`). It compares the store with them before it trusts a
new watch, and whenever the head is not one that can follow them. It puts back what is missing, in order, and confirms nothing meanwhile.
An append requires the last batch that its writer has read, and is kept until it has been read back. A launcher that has seen a loss, or
has been away, first gives the others time to put back what they know. One that finds that the log has gone on without its events ends
the job for all.

**What remains.** A launcher cannot know of events that it never read. If etcd goes back to just what it knows, or to less, and all who
know more stay away for longer than it waits, it goes on from an old state. That lasts until one of them returns and ends the job, and
for good if they have all ended.

**Test.** `store.EtcdLog.IsPutBackIntoAnEtcdWithOldDisks`, `OutlivesOneMemberWithAnOldDisk` and
`EndsForAllIfEtcdHasGoneOnWithoutWhatItLost`.

**Cost.** A second copy of the log in each launcher, and one more read for each new watch. With `--etcd`, a machine that has been out
of touch for 5 s waits 1.5 s more. The log's head now names the last batch.

**Attack.** A reviewer who did not write it let the job end on the healthy machine before etcd was restored. The paused machine then read the old value, as
"What remains" says. No launcher can prevent that: it sees just what it would if the other machine had crashed as the pause began, and then it must go on.
