# Open: holders that were wrongly said to be gone still answer their own ranks

**How it showed.** In the check. Two neighbouring machines were paused with their launchers, and `ferry drain --gone` gave them up. The others got
`FERRY_ERR_LOST`. Then both woke. Until the log reached them, their ranks' gets of that memory gave `FERRY_OK`, without a write that another
rank had made meanwhile. Their flushes of it gave `FERRY_OK` too, for writes that nobody else will see. Then they got `FERRY_ERR_EXPELLED`.
No survivor was seen to get a wrong value.

**Cause.** By reading: the two holders renew each other's leases, which needs no view store. That is why the job never gives up both by itself.

**Fix.** None was tried. Two holders that reach nobody else cannot tell this from an outage of the store, in which healthy memory must carry on.
So say `--gone` only of a machine that is switched off.

**Test.** [`open.given_up_holders_answer`](../../tests/open/given_up_holders_answer.sh), which is expected to fail.
