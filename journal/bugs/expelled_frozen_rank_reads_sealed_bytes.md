# A rank that was frozen until its expulsion read old sealed bytes

**Found by** the author of [the fix for frozen clocks](stale_get_after_frozen_clock.md), whose page has the first attempt.

**How it showed.** A machine was frozen with its clock until it was expelled. The others unsealed a segment, put 42 and fenced. On waking, its rank got 0 with `FERRY_OK`.

**Cause.** A sealed get that found its bytes on the node sent no message. It went by the node's lease from the event log, and so by a clock that had stood still.

**Fix.** In a job of several machines, no sealed get ends until somebody outside the machine has answered something that was sent after the get began (`core/lane/vouchers.h`).
The bytes still come from shared memory. The rank adds a tiny op to the get's request, so a program that fetches ahead does not wait for it.
A lane numbers its ops, and one answer releases all up to some number. Any get that another machine answers counts too.
If the node that is asked stays silent for 50 ms, the lane asks another machine and the event log.

| Option that lost | Why |
|---|---|
| Each get asks one particular node | It halved Halcyon's rate, and that node's silence stopped all sealed gets |
| Only the event log vouches | Every lane would ask etcd thousands of times a second |
| The rank looks whether its agent or the kernel has unread news | A machine that was really frozen has none yet |

**Test.** `stories.expelled_frozen_rank_reads_sealed_bytes`. `behaviour.doubted_clocks` and the simulator's runs with doubted clocks take the same way.

**Cost.** A blocking get of 8 sealed bytes on the rank's own node took 36 µs, against 0.08. The table has Halcyon on 4 nodes of 2 ranks, in thousands of operations a second, by turns.
`FERRY_TRUST_CLOCK=off` stood in for other machines. The load was 110 to 180 on 32 cores, so each wake-up was dear, and only pairs of one row compare.

| Halcyon fetches ahead | Trusting the clock | With vouchers |
|---|---|---|
| Only blocks of other nodes | 23.9, 29.9, 26.8 | 14.1, 12.4, 12.1 |
| Also those that wait for a voucher | 12.4, 12.3, 10.1 | 9.6, 9.3, 9.2 |
| All, by 16 tasks | 19.5, 17.0, 19.1 | 20.1, 16.6, 16.1 |

We had expected the requests alone to hide the wait. But Halcyon starts early only what `ferry_is_far` names, so that now names such gets too.

A job of one machine pays nothing, and nor does one with `FERRY_TRUST_CLOCK=on`.

**What remains.** Machines that were frozen and expelled together [could vouch for each other](frozen_machines_vouch_for_each_other.md). So only some nodes may vouch now, and an answered get does not count.

**Attack.** An independent test stopped each of two machines in turn, while the other read sealed memory. With machine 1 stopped, no get took over 50 ms. With machine 0 stopped, a get of the
node's own memory took up to 1.4 s. With `FERRY_KEEPERS=one` it timed out, even for unmirrored memory, which `9c759a98` still gives. Nobody is left to vouch then, so that is the price of the fix.
