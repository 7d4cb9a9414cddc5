# Open: slow etcd never fails over

**How it showed.** If etcd answers every request, but each takes a lease (1.1 s here; with FERRY_LEASE=100ms a tenth of that), a crashed
machine is never taken over and never expelled. Its memory stays out of reach, the next collective hangs for ever, and nothing is printed.

**Cause.** Conductor::store_is_up measures from when a question was ASKED, so an answer that took a lease never counts, and Failover::poll
proposes nothing. EtcdLog and JobStore::is_lost count the same answers as a working store, so neither warns or gives up.

**Fix.** None yet. The script says what is known.

**Test.** [`open.slow_etcd_never_fails_over`](../../tests/open/slow_etcd_never_fails_over.sh), which is expected to fail.
