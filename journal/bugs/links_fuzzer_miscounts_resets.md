# The fuzzer of the links counted one connection too few

**How it showed.** A long run reported six resets for five connections. That input was not kept. Short random inputs, with two bytes in three below 8, broke the same check within 10,000 tries.

**Cause.** The check was wrong. After a call to another machine has gone unanswered, the next connection waits for its turn, with requests queued but no socket.
If the peer is expelled meanwhile, those requests are dropped, and the links rightly report a reset. The peer never saw a call.

**A wrong guess.** A call that is dropped before the peer has accepted it. The fuzzer's sockets deliver such a call all the same.

**Fix.** The fuzzer asks at each expulsion whether a connection awaits its turn, and demands exactly one reset for that too.

**Test.** `tests/fuzz/inputs/links/expelled_before_its_turn`, with which every run of `scripts/fuzz` begins.

**Cost.** None.
