# ferry_finalize dropped an unfinished get from another node

**How it showed.** An independent test of the clients started two gets and finalised. The near one had its bytes, and the far one never got them.

**Cause.** `ferry_free` and `ferry_unseal` wait for the caller's gets, but `ferry_finalize`, which frees every segment, did not.

**Fix.** It does, and sits out a failover as its barrier does.

**Test.** [`stories.finalize_finishes_gets`](../../tests/stories/finalize_finishes_gets.sh).

**Cost.** A get from silent unmirrored memory makes it time out, unless that was abandoned.

**Attack.** An independent test finalised with a get from a paused node. Mirrored memory gave its bytes. Unmirrored memory gave a timeout, and its bytes on the next call if the node
came back. If that was expelled, the buffer stayed as it was and the status was `FERRY_ERR_RANKS_FAILED`: as after `ferry_free`, only the request has the get's own status.
Giving `FERRY_ERR_LOST` for each such request was weighed, but would fail survivors that have merely dropped a read.

## Later: it gives `FERRY_ERR_LOST`

The weighing above was wrong. The header says that the call finishes the caller's gets, so a program may print its buffer afterwards. One that has dropped a read can abandon its request.

**Fix.** If the call is otherwise done, and some open request has met lost memory, it gives `FERRY_ERR_LOST`, and the job has ended all the same. Only that rank gets it. Passing it through the round,
as for a lost write, was the other option, but the other ranks have lost nothing.

**The kind.** Every place that merges statuses was read. `ferry_free` and `ferry_unseal` leave the request open, so its wait or now `ferry_finalize` tells. Lists of requests, flushes and rounds take the gravest,
and a refused collective keeps its warning for the next. One more was found: Python's `finalize` dropped a postponed `Lost` if the library gave `INEXACT`. Python's other collectives may raise `RanksFailed`
before a postponed `Lost`, but keep that for the next call.

**Tests.** [`stories.finalize_tells_of_lost_get`](../../tests/stories/finalize_tells_of_lost_get.sh), in C and Python, and
[`stories.python_finalize_puts_loss_first`](../../tests/stories/python_finalize_puts_loss_first.sh). Fortran and `libarmci` pass the C status on.

**Attack.** An independent test left a request open while its target's node was stopped and then killed: a strided get, a vector get, a fetch-and-add, a put, and a get with a barrier or a `ferry_free` after it.
`ferry_finalize` gave `FERRY_ERR_LOST` each time. By its reading, a `Lost` that Python has postponed behind `RanksFailed` comes with the next fence or collective other than a save, and with `finalize` at the latest.
