# `ferry status` counted the vote of a paused launcher

**Found by** a tester of the operator's tools. The release has it too.

**How it showed.** On the machine of a paused launcher the status said "Outlives any one machine". A crash of another then stopped the log.

**Cause.** A member of the job's etcd is reached through its launcher, but what that had last told observers passed for current.

**Fix.** The survey notes that a node's launcher is stopped, and its vote is then not counted. Other machines already called such a node `unseen`.

**Test.** `tests/stories/status_counts_vote_of_paused_launcher.sh`.

**Cost.** None.

**Attack, by an independent test.** The story also passes with 1 to 8 s of delay after the pause.
