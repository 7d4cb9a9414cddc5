# Heirs lacked fenced sums, saw writes out of order, and got a rounded sum without a warning

**Found by** an independent test of b208ffd2.

**How it showed.** All ranks died in an open pool, and every call of their heirs gave `FERRY_OK`.

- After one pause of the target's agent, for 0.7 s, many words lacked a sum that a fence had confirmed.
- They saw a signal without the sender's earlier sum to that target.
- They got 2^53 for 2^53 + 1, which a task had rounded.

**Cause.** `Pool::Pool` allowed parking because heirs "cannot read an output with partial sums". That had stopped being true. Likewise a task's
sums were *unseen* and kept no order, and only the pool read a task's warning. The history check had no heirs, and no story of heirs had a slow target.

**Fix.** [Heirs and pools](../heirs-and-pools.md) has the options. An heir adds parked sums to what it reads, writes keep their order where
heirs may come, and an heir asks for the tasks' warnings.

`Entrance::publish` also gave up after one round if some rank had moved on, even if the writer had just died. Heirs would then have found an
old record. It now goes on until the record is written. That was found by reading, and has no test of its own.

**Tests.** `tests/faults/pool_heirs.cpp`. All 16 fail with the library of b208ffd2. They have serial, hot, packed and visitors' sums, the death of the
rank and of its node, running ahead, and an heir that dies before the others read.

**A wrong guess.** The first test of running ahead fenced after every eight sums of 64 KiB, and timed out. An area of 1 MiB takes only one
such parcel, so the fifth had no room and its fence waited, as the manual says. The test now fences after four.

**A step too far.** At first the record took any warning of its collective, also that of a fold, whose sums heirs are refused anyway.
`stories.heir_gets_no_rounded_sum` failed, since its heirs did not expect both. A fold now warns only after the record is written.

**Cost.** One more record for each pool that may park, and a round trip where a task's writes to one target change shards. Both are only for programs with entry points.
