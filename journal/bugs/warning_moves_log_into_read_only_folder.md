# A warning moved the log into a read-only folder

**Found by** an independent test of the operator's tools.

**How it showed.** One of three members' machines was warned while the folder was read-only. The log left its healthy etcd for that folder, and the job waited without end. It would have outlived a crash.

**Cause.** Only a move after a crash waited for a trial of the folder.

**Fix.** Every move out of etcd does. If the trial fails, the log stays, and [fences warn](fence_vouches_while_etcd_has_bare_majority.md). A move into one launcher's memory would have been less safe than two members.

**Test.** `stories.warning_moves_log_into_read_only_folder`.

**Cost.** Such a move waits for one sync. While the folder refuses, the warned machine stays until it is taken away.
