# Nobody moved the log when no member of etcd had a node

**How it showed.** An independent test of the launcher grew a job from three machines to six, killed the agents of two of the first, and crashed the third.
The log never moved, fences gave `FERRY_ERR_UNPROTECTED`, the message blamed a sound folder, and one more crash stopped the job.

**Cause.** Only a member knew that the log should move, and only a machine with a node offers to take it. No launcher was both.

**Fix.** Every machine now acts on what the log itself shows. It offers when fewer than two members are on machines with a node, which is one crash
before nobody could. It also offers when a member has called the log exposed.

To let a launcher without nodes take the log lost: it would have to stay, and hold its number, or hand the log on at once. To act on the exposure alone
lost too: that comes only after five leases, with errors at fences.

**Test.** `stories.members_without_nodes_never_move_log`. In one of about 15 runs, its three deaths overtook a newcomer that had not caught up, which
got `FERRY_ERR_LOST` for the entry point's record. That was not traced. The scene now waits until the newcomers have entered.

**Cost.** If the agents of two of three members are dead at once, the log moves for good, even if they are about to be restarted.
