# A compacted backup of etcd ended a healthy job

**Found by** an independent test of backups and restores.

**How it showed.** A site's etcd came back empty, and the launchers put the log back. Then last night's backup was restored, and all three exited.

**Cause.** `EtcdHistory::without_head` asked for the log as of its own revision, and took "compacted" for the end of the job. That revision was the empty etcd's, and meant nothing to the backup.

**Fix.** That of [the empty folder](folder_back_empty_ends_job.md), with the same options and cost: the launchers decide. A log that is put back now also overwrites the keys beside it, which an old disk may have from an earlier run.

**Test.** `stories.compacted_backup_of_etcd_ends_job`.
