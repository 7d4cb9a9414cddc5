# A stopped rank blocked other bytes

**How it showed.** One stopped rank. Rank 1 is stopped inside a put of 4 KiB to unmirrored memory. Rank 2, on another node, gets and puts
two words 128 KiB before and after those bytes, in one strided call. Both time out, though they touch none of the bytes, and the put then
holds up its rank's later writes.

**Cause.** Primary::reason_to_put_off (src/core/replication/primary.cpp), Stream::must_wait_aside and lock_or_wait
(src/lib/routes/stripe_locks.h) compare the announced bytes with range_of(request), which reaches from the request's first byte to its last.

**Fix.** All three look at the request's rows (`Run::touches`). The bytes that the stopped rank announces, and those of a write that waits for it,
still reach from the first to the last, as docs/model.md says.

**Test.** `StoppedHolder.HoldsUpNoColumnThatPassesOverItsBytes`.

**Cost.** A strided request that is sure to be put off is now sent to find that out. Speed was not measured.

**Attack.** A reviewer who did not write it read the change, and found no way to torn or unmirrored bytes. It applies only to memory
without a mirror, and a request passes only if none of its rows has a byte of what the stopped rank has announced. No new scene was run.
