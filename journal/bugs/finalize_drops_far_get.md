# ferry_finalize dropped an unfinished get from another node

**How it showed.** An independent test of the clients started two gets and finalised. The near one had its bytes, and the far one never got them.

**Cause.** `ferry_free` and `ferry_unseal` wait for the caller's gets, but `ferry_finalize`, which frees every segment, did not.

**Fix.** It does, and sits out a failover as its barrier does.

**Test.** [`stories.finalize_finishes_gets`](../../tests/stories/finalize_finishes_gets.sh).

**Cost.** A get from silent unmirrored memory makes it time out, unless that was abandoned.

**Attack.** An independent test finalised with a get from a paused node. Mirrored memory gave its bytes. Unmirrored memory gave a timeout, and its bytes on the next call if the node
came back. If that was expelled, the buffer stayed as it was and the status was `FERRY_ERR_RANKS_FAILED`: as after `ferry_free`, only the request has the get's own status.
Giving `FERRY_ERR_LOST` for each such request was weighed, but would fail survivors that have merely dropped a read.

**What is left** is shown by `open.finalize_hides_lost_get`.
