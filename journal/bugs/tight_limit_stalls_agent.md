# Open: tight limit stalls agent

**How it showed.** K38's rest. Under a ulimit -d of 1 MiB for each rank of a node, a job starts, but does not get going again after one
pause.

**Fix.** None yet. The script says what is known.

**Test.** [`open.tight_limit_stalls_agent`](../../tests/open/tight_limit_stalls_agent.sh), which is expected to fail.
