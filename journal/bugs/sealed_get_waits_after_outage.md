# Open: sealed get waits after outage

**How it showed.** Soon after an outage of the network, one holder of sealed memory is paused. A get waits for the failover, instead of
asking the other holder.

**Fix.** None yet. The script says what is known.

**Test.** [`open.sealed_get_waits_after_outage`](../../tests/open/sealed_get_waits_after_outage.sh), which is expected to fail.
