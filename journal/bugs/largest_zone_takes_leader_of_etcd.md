# The loss of the largest zone, with etcd's leader, left the survivors waiting for their operator

**Found by** an independent test that checked a record of requests under faults.

**How it showed.** Three machines of five were in one zone, with the leader of the user's etcd. That zone lost power. etcd elected a new leader, but the other two machines waited for `ferry drain --gone`.

**Cause.** The election was an absence of over a lease, after which [half of the machines had to answer](restored_etcd_revives_expelled_machine.md), in case the store had been restored. One fault was both the outage and the crash.

**Fix.** A store that proves that it has lost nothing needs no witnesses. A disk is restored only under a member that is stopped, and each write is on most members. So each launcher notes when each member's process
was started, from its metrics (`store/etcd_lives.h`). An absence is struck out if most members, among them the one in use, are the same processes before and after it.
The log must also be where it was, with a head that names its last batch, since keys can be deleted in an etcd that runs.

| Not done | Why |
|---|---|
| Let one silent zone pass | A zone of three machines can go on alone, and a restore would then mislead the rest |
| Compare Raft's term, or the revision | A restart raises the term just as an election does, and other users raise the revision |
| Hold a connection to each member | A proxy keeps it open across a restore, and a cut breaks it without one |
| Ask only the member in use | It may have been cut off while the others were restored |
| Wait for the proof before using the store | A dead member would lengthen each absence, and one slow reply would stall the job for good. The proof may come at any time |

**What remains.** There is no proof if `--etcd` names too few of the members, if their metrics are hidden, or if most were started again within the last 30 s. The survivors then wait, as before.
The proof is wrong if most members come back with their memory, from snapshots of virtual machines.
That misleads a launcher only if all who know better are silent too.

**Tests.** `stories.largest_zone_takes_leader_of_etcd`, `stories.restarted_member_proves_nothing` and `tests/store/etcd_restore_test.cpp`.

**Cost.** Each launcher asks each member twice a minute, and after an outage. A reply has 10 kB, and took a member 9 ms.

**Attack.** An independent test made the proof wrong in two ways, and each time an expelled machine read an old value. One is [the old disk that outvotes](../../tests/stories/old_disk_outvotes_running_member.sh),
as above. The other is [a backup that runs as an etcd of its own](../../tests/stories/restored_standby_vouches_for_itself.sh) at another address of `--etcd`, since before the absence. In both the machine waited before this fix.
Both need a restored disk, and the silence of all who know better. [Both are mended](etcd_proves_too_much.md).
