# Ranks far from a silent node gave up in waves

**Found by** an independent check of histories. Among 12 nodes, the last ranks left a barrier after four times `FERRY_GIVE_UP`.

**Cause.** A rank counted only the nodes that its own agent watched. Others began once nearer ranks had left, and the round's tree had changed.

**Fix.** A round's queries name one silent node on their side of the tree, and keep to it while it is silent. Waiting ranks time that node too.
A mere flag would not do, since [pauses that overlap](rolling_pauses_end_waiting_ranks.md) must not add up.

**What failed.** At first a new tree forgot the name. The nearest ranks leave a moment before the rest, which changes the tree, and so restarted the others' time. Now the name stands for three leases after it was last confirmed.

**Cost.** None on the wire: the name takes four spare bytes.

**Test.** `tests/stories/far_ranks_give_up_in_waves.sh`.

**Attack, by an independent test.** Read the change and reran its story; no find.
