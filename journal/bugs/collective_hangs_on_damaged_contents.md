# Open: collective hangs on damaged contents

**How it showed.** K31. A link damages packets with certain contents, every time. An allreduce of such values never returns: no error, no
failover and no expulsion, long after FERRY_TIMEOUT and FERRY_EXPEL.

**Cause.** probes (PathProber) have the size of the message that fails, but not its bytes, so the path passes every trial.

**Fix.** None yet. The script says what is known.

**Test.** [`open.collective_hangs_on_damaged_contents`](../../tests/open/collective_hangs_on_damaged_contents.sh), which is expected to fail.
