# Open: lock taken after timeout

**How it showed.** K29. Rank 0's ferry_lock gives FERRY_ERR_TIMEOUT during a pause, and the rank gives up. The attempt takes the mutex
later, and no flush or barrier tells. Every other rank's lock then fails for as long as rank 0 lives, though nobody holds it.

**Cause.** Mutexes::lock returns with its compare-and-swap under way, and only another call by the same thread finds out.

**Fix.** None yet. The script says what is known.

**Test.** [`open.lock_taken_after_timeout`](../../tests/open/lock_taken_after_timeout.sh), which is expected to fail.
