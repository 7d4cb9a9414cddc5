# A rank whose node was lost passed a wrong value on by a file

**Found by** an independent test of the pools.

**How it showed.** A task ignored a get that failed because its own agent had died, and kept the result in a file. Other nodes' tasks read that, and the pool ended well with a wrong sum.

**Cause.** An expelled rank was not marked, since it can add nothing more. But it can still write files, and can tell its pool nothing.

**Fix.** While a pool is watched, such a call ends the process with a message in place of `FERRY_ERR_EXPELLED`. Exiting is all that the guide ever advised for that status.

**What lost.** Failing the pool for every lost node, which is what pools exist to survive.

**Test.** `stories.lost_node_leaves_wrong_file`.

**Cost.** A C program that wants to clean up after that status within a pool must call `ferry_tasks_unwatch`. Python raises as before.
