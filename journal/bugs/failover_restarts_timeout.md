# Open: a failover begins a call's timeout again

**How it showed.** In the check, `known --only 28`, in 3 runs of 5. All links of three machines lost their large packets for 28 s. Gets and flushes
failed after 9 to 11 s, with a timeout of 6 s. Nothing was lost.

**Cause.** Not shown. In two of the runs, nine shards moved 22 s into the outage, and the calls ended one timeout later. So the first steps of
their repairs probably counted as progress, though those repairs could not end.

**Fix.** None was tried.

**Test.** [`open.failover_restarts_timeout`](../../tests/open/failover_restarts_timeout.sh), which is expected to fail.
