# Open: the last machine goes on with a job that a rejoiner has ended

**How it showed.** The tester who attacked [the second fix for older folders](put_back_makes_two_histories.md) found it, and putting back has caused it. The last machine with a node was
paused. A `--rejoin` for that machine said that no rank had survived, and removed the folder. The folder was restored from a backup, and the machine woke and went on. No value was wrong,
since nobody else had written.

**Cause.** A launcher that was away puts the log back if no other machine had a node. But a rejoiner can still end the job.

**Fix.** None was built. Without that exception, a healthy last machine would end after an outage, and leave [an old history to an expelled one](old_folder_takes_back_fenced_write.md). That is worse.

**Test.** [`open.last_machine_revives_ended_job`](../../tests/open/last_machine_revives_ended_job.sh), which is expected to fail.
