# Open: gets wait if a rank fails while one node of two is paused

**How it showed.** What stays of K33. One node of two is paused, and a rank of the other dies. Its neighbour's gets of its own memory, which
nobody has written, then time out until the paused node is back or expelled. The error comes in time, and nothing is lost.

**Cause.** Once a rank has been reported, nothing more from it may appear. The dormant copy may have a write of it that the primary lacks,
and only that copy knows to which bytes. So the primary answers no get (`Primary::must_withhold_all`).

**Fix.** None was built. For the paused node's own memory the wait is needed. Where the healthy node was the primary before the pause, the dormant
copy has only followed its log, and gets could go on. But the view does not record which copy led last, and in a swap each may be ahead of the other.
A mistake there would give wrong answers, where this costs only time.

**Test.** [`open.gets_wait_after_failure_in_pause`](../../tests/open/gets_wait_after_failure_in_pause.sh), which is expected to fail.
