# A write to a restored store ended the job

**Found by** an independent test of [the fix for late writes](late_write_forks_restored_log.md).

**How it showed.** A restored store took a batch before the lost ones were put back. It came from a write that had been held up since the backup, or from a newcomer that nobody answered. The launchers found two histories, and ended the job.

**Cause.** Every fork was fatal, even if nobody had acted on one of its branches.

**Wrong guess.** A condition on the preceding digest does not help. The restored store is exactly the one for which the write was made.

**Fix.** Each claim now also names the part of the log that its launcher has shown to agents. For a newcomer that is nothing, until some event has moved memory since its arrival.
A launcher that differs from another only beyond that part withdraws: it takes back the rest of its claim, and exits. To the job that is a crash.
Once most machines have answered with the same history, a launcher deletes the intruding batches, from the last on, and puts its own back.

It does so only if those move nothing (`core/view/moves_nothing.h`). A silent machine may have acted on them. After a failover or an expulsion it could have confirmed writes, and to go on would drop those without a word.

| Not done | Why |
|---|---|
| Delete the whole log in etcd, as after a stranger's write | The others would take that for the end of the job, and replay the deleted batches to see its last events |
| Roll the reader back in place | Its supervisor, roster and seals have all applied the events |

**What remains.** A fork in which both sides have moved memory, or have shown their events to agents that hold some, ends the job with a message.
In a folder, a batch is read and then unlinked, in two steps. A launcher that is paused just between them may remove a good batch, which its readers must then put back.
`model/canvass.pml` and the simulator's store do not take batches out.

**Tests.** `stories.backup_during_write_forks_log`, `stories.unknown_launcher_forks_restored_log` and `stories.unknown_launcher_forks_restored_folder`.
The first failed in 3 runs of 10 once agents had a new event, `expect`, which was missing from those that move nothing. That is the likely cause, and is not proven.
A launcher also no longer counts its own batches, if they were put back behind an intruder, against taking that out.

**Cost.** Each machine that has read the intruding batch is lost, though it was healthy.

**Attack.** An independent test ran the first story 12 times on one or two cores, and it always passed. It found that [a fork on which both sides had acted hung the job](forked_histories_end_job.md).
The job finished when two launchers were paused across the restore (3 runs), and when the intruder came back by a second restore within a second of its discovery (3 runs).

## What is still open

[`open.restored_store_forks_log`](../../tests/open/restored_store_forks_log.sh) shows a fork on which both sides have acted. Neither side can avoid it. The first appends while its store is sound.
The second is most of the job, and sees just what it would if the first had crashed before appending and etcd had restarted with its own disk. It must go on then, since that is one crash.
Nor can a side be dropped afterwards, as each may have confirmed writes that the other lacks. Only a write to most launchers before each event counts would prevent it, and then two machines could outlive neither.
