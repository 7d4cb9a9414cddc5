# Testing a read of a global array raised Timeout

**How it showed.** An independent test of [the timeout of tests](polled_request_never_times_out.md) polled `a.get(wait=False)` while a node was paused. `test()` raised
`ferry.Timeout`, which ended the rank, though a global array is to wait for a silent node. No release had this bug.

**Cause.** `Reading.test` relied on `ferry_test` never timing out.

**Fix.** It bears the timeout as `Reading.wait` does: it says so, and raises `GaveUp` after `FERRY_GIVE_UP`. Until then it returns false.

**Test.** [`stories.tested_reading_waits_for_silent_node`](../../tests/stories/tested_reading_waits_for_silent_node.sh).
