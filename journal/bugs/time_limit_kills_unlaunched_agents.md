# Open: without a launcher, a hard limit on processor time kills both holders

**How it showed.** Three nodes start as under MPI, two of them under `ulimit -t 2`. A rank of the third keeps writing to memory that those
two hold. The kernel kills both agents while their ranks sleep, and a get of a fenced word gives `FERRY_ERR_LOST`. The third node has no room for
a copy; with room, a repair may finish between the two deaths.

**Cause.** An agent inherits the hard limit from the rank that starts it. It cannot ignore SIGKILL, and needs privilege to lift the limit.

**Fix.** None yet. [`ferry run --survive` refuses such a job](hard_time_limit_kills_agents.md). To do so in `ferry_init_with` would refuse every MPI job under
a hard limit, even one that never reaches it. That has not been tried. A soft limit does agents no harm.

**Test.** [`open.time_limit_kills_unlaunched_agents`](../../tests/open/time_limit_kills_unlaunched_agents.sh), which is expected to fail.
