# A newcomer was sent the socket that its predecessor had asked for

**How it showed.** An independent test of returning ranks killed a rank while its agent dialled a stalled node for it. The newcomer's
`ferry_init` failed, or later a get gave `FERRY_ERR_STATE` and failed the pool.

**Cause.** The agent sent the result of a dial to whichever process had the rank by then. A newcomer that was dialling the same node would
also have taken the stale socket, which the other end drops for the later dial.

**Fix.** A dial notes how often its seat has been reused, and its result is dropped unless the same process still has the seat.

**What lost.** To have the library pass over answers that it has not asked for. It could not tell those for a node that it has asked for
too.

**Test.** `tests/stories/newcomer_gets_predecessors_socket.sh`, at both moments.

**Cost.** None.
