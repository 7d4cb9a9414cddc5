# The last machine went on with a job that a rejoiner had ended

**How it showed.** The tester who attacked [the second fix for older folders](put_back_makes_two_histories.md) found it, and putting back has caused it. The last machine with a node was
paused. A `--rejoin` for that machine said that no rank had survived, and removed the folder. The folder was restored from a backup, and the machine woke and went on. No value was wrong,
since nobody else had written.

**Cause.** A launcher that was away puts the log back if no other machine had a node. But a rejoiner can still end the job.

**Fix.** None was built. Without that exception, a healthy last machine would end after an outage, and leave [an old history to an expelled one](old_folder_takes_back_fenced_write.md). That is worse.

**How it ended.** [A rejoin takes no silent agent for dead](rejoin_takes_silent_agent_for_dead.md), so it cannot end the job behind the back of a paused
machine. Asking alone would not have helped: the last machine is a majority by itself.

**Test.** `lifetimes.older_folder.rejoin`.
