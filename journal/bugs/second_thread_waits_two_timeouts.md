# A second thread waited for two timeouts

**How it showed.** One pause. A large put to a paused node's unmirrored memory has timed out, so its rest is deferred. Two threads then each
get a word from that target, half a second apart. The second call returns only after almost twice FERRY_TIMEOUT, though the target was
silent throughout.

**Cause.** DeferredWrites::issue (src/lib/rma/deferred_writes.cpp). A thread first waits for the one that has taken the entry, and then
takes it and waits a whole new timeout in PieceWriter::write. Its clock is also restarted by pieces that are issued for other targets
(pieces_issued_).

**Fix.** The wait for the other thread counts towards [the call's one clock](write_waits_two_timeouts.md). Only the piece that a thread waits for
is progress for it.

**Test.** `OneClock.ForAThreadThatWaitsBehindAnother`.

**Cost.** None is known. Speed was not measured.

**Attack.** A reviewer who did not write it read the change, and ran its test. See also [what the check found](half_failed_node_outwaits_timeout.md).
