# Bound: a node whose clock had stood still answered a get with old bytes (K20)

**How it showed.** A node was paused for 3 s together with its clock. Another rank put a word into its memory, and fenced. On
waking, the node's own rank got the old word.

**Cause.** A primary answers gets while its own clock says that its lease holds.

**Fix.** Only with `FERRY_TRUST_CLOCK=off`. Ranks then make no get of mirrored, unsealed memory by themselves. The primary appends
an empty mark to its log for each get, and answers once the mirror has acknowledged it, which a mirror that has taken over does
not. **With the default the bug is still there.** So it is, either way, for sealed and unprotected memory on a node that was
frozen until it was expelled.

No fix can keep a get that sends no message. Take two runs. In one the node is never frozen. In the other it is frozen with all
its clocks, its mirror takes over, and a put is fenced. Until a message arrives, the node's memory and clocks are the same in
both. So a get that waits for no message gives the same bytes in both, and they are wrong in the second. A second clock does not
help, since a frozen machine's clocks may all stop. That leaves two ways out: every get waits for a message, as with this setting,
or nobody takes over from a silent node. The first ends gets through shared memory, and the second ends failover, so neither is
the default.

**Test.** `FrozenClock.*` in the simulator. `sim.trusted_clock_stands_still` shows the default, and is expected to fail.

**Cost.** With the setting off, a round trip to the mirror for each such get, and direct accesses to mirrored memory work on a
copy. Not measured.

**Attack.** A reviewer who did not write it checked the argument, and agrees with it. They ran the behavioural suite on two nodes
with the setting off, and it passed. They did not try the setting during a repair or a move.

**How it ended.** The argument above was read again, and holds. The case is [not promised](../../docs/not-promised.md). The script that was
expected to fail has gone, and [`bounds.frozen_clock_is_not_trusted`](../../tests/bounds/frozen_clock_is_not_trusted.sh) asserts what is documented.

**A second look,** by a tester who wrote neither. The argument holds. With the default in place of `FERRY_TRUST_CLOCK=off` the script gets the old
word and fails, as it should.
