# A write that was under way at a restore ended the job

**Found by** the simulator of the canvass, and listed as not promised. A proxy that holds one request back shows it on real launchers.

**How it showed.** A machine's write was held up while others appended. The store was restored, and then took that write in the place of the lost events. The launchers found two histories, and ended the job.

**Cause.** The write depended only on the last batch that its writer had read, which the backup had too.

**Fix.** Each write now depends on something that is made just before it, and that an earlier backup therefore lacks. In etcd that is a key with a fresh random value. In the folder it is the draft, which a batch in a symbolic link now has too.
The first step may itself be the one that is held up, so the writer asks the canvass again between the two.

We had expected a condition on the preceding digest to do. It cannot: the restored log has just that digest.

**What remains.** The backup is made while the write is being held up. Then the store is exactly as the writer expects it. A launcher that the others cannot ask, and that hears none of them, may also still write first.
Both need the launchers to agree that nobody has acted on a batch, and to take it out. [They now do](restored_store_forks_log.md).

**Tests.** `stories.late_write_forks_restored_log`, and `store.FolderLog.AWriteThatSpansAnAbsenceDoesNotCount`.

**Cost.** Two writes to etcd for each batch, and one more key for each launcher.

**Attack.** An independent test showed the launcher that nobody can ask on real machines.
