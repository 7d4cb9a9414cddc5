# The launcher: leaving nothing behind

A job must leave no process, even when its launcher gets SIGKILL and so runs no code. The options:

1. **`PR_SET_PDEATHSIG` alone.** It reaches the launcher's children, but not theirs, so a rank behind a wrapper script stays.
2. **A PID namespace or a control group.** Complete, but many clusters give users neither.
3. **A thin parent, and the real launcher as its child,** each cleaning up after the other. Then the process that the user
   started is not the one that holds the view store, and stopping it stops nothing.
4. **A janitor:** a sleeping process outside the launcher's session, which wakes when a pipe closes. It kills the nodes'
   process groups, and then whatever has the job's mark in its environment.

We use 1 and 4. A descendant escapes only if it both leaves its group and clears its environment, or if the janitor is
killed together with the launcher.

The launcher adopts orphans. An empty group does not prove that a node's ranks are dead: see [lifetimes](lifetimes.md).

From start to exit, with a barrier, a reduction and `ferry_finalize` in between, 256 nodes of 16 ranks took 5.3 s and
1,000 nodes of 4 took 8.5 s. These are single runs on a 32-core machine that was busy with other work (load average 60).
