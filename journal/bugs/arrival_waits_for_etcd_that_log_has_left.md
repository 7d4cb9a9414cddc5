# An arrival waited for an etcd that the log had left

**Found by** an independent test of the launcher.

**How it showed.** A replacement came just as the log moved to the folder. It held its number until `--start-timeout`, and exited.

**Cause.** It looked for a move once, and then called the ended members again and again.

**Fix.** While it waits for the job's own etcd, it looks into the folder as running launchers do. If the log has moved, it starts over.

**Test.** `stories.arrival_waits_for_etcd_that_log_has_left`.
