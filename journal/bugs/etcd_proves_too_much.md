# An etcd that had gone back passed for one that cannot have

**Found by** an independent test of [the proof that an etcd has lost nothing](largest_zone_takes_leader_of_etcd.md).

**How it showed.** An expelled machine woke and read an old value, while all who knew better were silent. Once, a member with an old disk and one that had lagged outvoted the third.
The other time, `--etcd` also named a backup that ran as an etcd of its own.

**Cause.** That most members have kept running shows only that one of them has the last write. Nobody asked that one. And nobody asked whether they were members of the etcd that had taken the write.

**Fix** (`store/etcd_lives.h`).

- A member counts only if it has served a read of the log's head since the absence, and that names a batch which the launcher has.
- A process does not count while another address has shown a different cluster's id, or a different process with the same member's id. Which of them has the job's log cannot be told.

The members that outlive one zone elect a leader and serve such reads, so that loss still needs no operator.

**A race in the proof** showed when that was tried. `stories.largest_zone_takes_leader_of_etcd` failed 5 runs of 10, and 2 of 6 without this fix, but none of 6 with a second's rest before the fault.
A member had to be known at the launcher's last read before the absence, and in a job that has just begun its metrics can come after that read. The proof may now begin half a lease into the absence,
since ferry already assumes that no store is restored in less.

| Not done | Why |
|---|---|
| Count any member that has served a read | Raft lets an outvoted member follow the new leader, and answer from its own longer history |
| Compare the voters with those of the member in use before | A member's id is a hash of its peer address and the cluster's token, so a backup can have the same |

**What remains.** An outvoted member can lose the write while it runs: if it never heard that it was committed, or if the new leader runs thousands of entries ahead and sends it a snapshot.
That takes a restored disk, a member that lagged, and the silence of all who know better.

**Tests.** `stories.old_disk_outvotes_running_member`, `stories.restored_standby_vouches_for_itself` and `TheLivesOfEtcd`.

**Cost.** One more small read of each member, twice a minute and after an outage. If `--etcd` leads to two clusters, each election counts as an absence.

**Attack, by an independent test.** Read, with no new way found to fool the proof; no new scene was built. Both stories passed, and largest_zone_takes_leader_of_etcd 3 of 3.
