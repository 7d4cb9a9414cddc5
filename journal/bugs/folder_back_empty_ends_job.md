# An empty folder or a compacted etcd ended a healthy job

**Found by** an independent test of the operator's tools.

**How it showed.** The folder of two healthy machines was away for 3 s and came back empty. Both launchers said that the job had ended without them. So did three whose etcd came back with a backup
that had been compacted beyond their revision, and one whose keys [a stranger had deleted](stranger_deletes_log_in_etcd.md) before a compaction.

**Cause.** A job that ends removes its files or keys, and a machine that slept through that must not bring it back. Each store judged by itself whether that could have happened: the folder by an absence of 2 s,
etcd by the word "compacted". Neither asked the other launchers.

**Fix.** The stores no longer judge. They report that the run has gone, and the canvass gives its fate (rule 5 in `core/canvass/canvass.h`).

- If the log that this launcher has shows an abort or the end, the run has ended.
- After a short absence the job cannot have done without this machine. So this is a loss like any other: most launchers must answer, and the longest log is put back, with the folders and the meeting's call.
- After half of `FERRY_EXPEL`, all must answer. Most would not do: two sleepers of three would revive a job that the third had finished.

The folder `.ferry-UID` is held by a descriptor, which is of no use once that folder has been removed. It is opened anew, unless its parent is now on another kind of file system, which would be a bare mount point.

**What is still inferred.** After a long absence, with the store empty, a launcher exits if half of the launchers' ports are closed and none is silent. Those machines may have crashed instead. It takes that many crashes, the loss of the
store and the long absence together.

| Not done | Why |
|---|---|
| Leave a signed mark of the end in the folder | It would have to stay for every machine that was ever lost, and an empty disk loses it too |
| Never exit, and always wait for the operator | Each machine that is paused through the end of a job would hold its allocation for ever |

**Tests.** `stories.folder_back_empty_ends_job`, `stories.compacted_backup_of_etcd_ends_job`, `stories.stranger_deletes_log_in_etcd`, and `AnEmptyStore` in the simulator's scenarios.

**Cost.** A machine that wakes after the end of its job, when the others are switched off, waits and says so. Deleting a job's files no longer ends it.

**Attack.** An independent test removed the folder within 60 ms of the end or the abort of twelve jobs, and woke a machine after the end of two. All exited, and left no file. What is still inferred [has been narrowed since](empty_store_and_crash_pass_for_end.md).
