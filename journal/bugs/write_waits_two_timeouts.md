# Open: write waits two timeouts

**How it showed.** K45. A node is paused. An atomic on its unmirrored memory fails only after almost twice FERRY_TIMEOUT, if the rank has
just put into its mirrored memory.

**Cause.** PieceWriter::wait_for_other_shard waits for the failover that completes the put, and then a new clock starts.

**Fix.** None yet. The script says what is known.

**Test.** [`open.write_waits_two_timeouts`](../../tests/open/write_waits_two_timeouts.sh), which is expected to fail.
