# The fourth machine of four ended a repair before the log was safe

**How it showed.** On the rig, with four machines and syncs of 2.5 s in the folder. A member's machine lost power. A fence on a shard whose new mirror was on the spare returned after 1.3 s.
Then a second member lost power. The two others had all the memory, but no log, and the job never ended.

**Cause.** [A repair waits for the log's move](slow_folder_keeps_log_in_etcd.md) in the launcher of its new mirror, if that has doubts about the members. Only members called each other,
so only they had any.

**Fix.** A job with three members has at most one spare. It calls the members as they call each other, and tries the folder and holds its repairs as they do.

**What remains.** A machine without etcd, and a spare beside five members, hold nothing back. There may be hundreds of those, and each would call every member five times a second.
Two other ways were thought through. If members announced their doubt in the log, that would race the repair after an election. If the others called the members only when a repair ends,
every repair of a healthy job would wait for that, and would wait the whole five leases where the members already know that the folder is of no use.

**Test.** `lifetimes.power_cuts.fourth_machine`.

**Cost.** One more launcher calls three others five times a second.
