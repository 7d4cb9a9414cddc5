# Open: second thread waits two timeouts

**How it showed.** One pause. A large put to a paused node's unmirrored memory has timed out, so its rest is deferred. Two threads then each
get a word from that target, half a second apart. The second call returns only after almost twice FERRY_TIMEOUT, though the target was
silent throughout.

**Cause.** DeferredWrites::issue (src/lib/rma/deferred_writes.cpp). A thread first waits for the one that has taken the entry, and then
takes it and waits a whole new timeout in PieceWriter::write. Its clock is also restarted by pieces that are issued for other targets
(pieces_issued_).

**Fix.** None yet. The script says what is known.

**Test.** [`open.second_thread_waits_two_timeouts`](../../tests/open/second_thread_waits_two_timeouts.sh), which is expected to fail.
