# Repairs have the links first

**The problem.** When a machine fell silent, the others stalled for 5.9 to 7.1 s on 16 real machines, and for 11 to 16 s with 16 nodes on each. A lease and the
lost bytes over all links explain half of that, or less. [The rig](rig.md) showed the same gap.

## Where the time went

We traced each repair on the rig, beside each link's bytes. Eight machines had links of 300 to 700 Mbit/s. One run each, in seconds from the cut:

| Nodes × ranks on a machine | 1×4, written all over, full precision | 16×1, uniform, full precision | 5×7 |
|---|--:|--:|--:|
| The links fall idle, since every rank waits | 0.5 | 1.5 | 1.5 |
| All repairs have begun: the lease, and the log | 0.94 | about 2.5 | 2.0 |
| Half have ended | 2.9 | 4.4 | 4.0 |
| All but one | 3.6 | 6.4 | 7.7 |
| The last | 5.3 | 7.1 | 10.0 |
| The longest wait, with resending | 5.3 | 6.9 | 10.4 |
| A lane's time taking pages, at most | 0.02 | not traced | 0.15 |

So detection is a lease, and the log, cold pages and resending are tenths. The rest has two causes.

1. **The busiest link sets the time, and it had more than it needed to.** In the first job the slowest machine took in two copies while two others took none. In the second,
   one machine took 16 of 32. The rule for second choices spreads the shards of one *node*, and collides with itself on few machines.
2. **Each repair that ends sets ranks free, and they slow down the rest.** In the third job the slowest link had 2.7 s of copies to send. From 6.5 s on the job ran at its full rate again,
   and the last copy, of 9 MB, had its share among hundreds of connections. The more shards a job has, the longer a rank runs before it meets one of the last. That fits
   the real machines, where other work kept its share with 4,096 ranks.

## What was built

**A common plan for the new mirrors** (`core/view/repair_shares.h`). We had meant to deal by measured speed. But a copy has one source, so what each machine *sends* is given, and links are
as fast one way as the other. If no machine takes in more than it sends, no speed needs to be known. The plan gives each an equal part, and the remainder to those that send more. It keeps the old choices where they fit.

**Right of way** (`core/replication/right_of_way.h`). A stream that has waited for a repair waits for the others too, for at most four leases, and only while it has nothing but bulk data and fences. It needs no message,
since the view lists the repairs. Its ranks count that wait as progress.

## What each gains

The longest stall in seconds: the median of three, and the worst. All were verified. `bench/repair-trial` in `d0957050` has the commands. The variants ran side by side, nine rigs at once on 32 cores, of which they
took 27. That is too many, and the first of the three rounds has most of the worst figures. Shedding was off.

| Job | Floor | Before | Right of way | The plan | **Both** | Work lost, s: before; both | Calm rate: before; both |
|---|--:|--:|--:|--:|--:|--:|--:|
| 1×4 | 2.24 | 3.66 (3.86) | 3.28 (3.32) | 3.09 (3.10) | **2.64 (2.66)** | 3.3; 2.7 | 11,160; 11,060 |
| 1×4, written all over, full precision | 2.24 | 4.94 (7.31) | 4.80 (5.70) | 4.98 (6.95) | **4.30 (5.53)** | 4.1; 4.1 | 4,070; 4,030 |
| 16×1 | 3.24 | 6.21 (8.66) | 5.41 (5.47) | 5.37 (5.58) | **4.84 (4.98)** | 4.2; 4.2 | 7,740; 7,610 |
| 5×7 | 4.72 | 8.56 (9.48) | 5.69 (5.86) | 9.64 (10.1) | **6.27 (6.34)** | 3.9; **4.6** | 10,130; 10,870 |

**Right of way costs work.** Fast links idle while the slowest finishes, so the last job lost 0.7 s more. In return its memory had one copy for 5.5 s in place of 8.5, which decided it.
There the plan gains nothing, and may cost half a second: the slowest *sender* is the limit either way.

**Moves rest during a repair** too, unless one of their holders has been warned. We cut a machine of the 1×4 job while another's shards were going home (`--at 2:kill:5 --at 7:arrive:5 --at 11:cut:2`).
The stall was 4.22 s (4.32) with both changes above, and 3.42 (3.54) with this one as well; side by side, on a busy host. The rate in the seconds after was a tenth lower, presumably since the moves then had more left to do.
That version rested without a limit, and a review found that a repair whose sender is silent then holds up every `ferry drain`. So a move, too, rests for four leases at most.

The drain still hung, and we took the rest out again (`73dc8d8d`). **That blamed the wrong thing.** No move began while any shard had one holder, so as to leave it the room, and since a killed
machine is expelled at once, a paused sender made that last. Room too is kept only until four leases after a repair last began or ended. The simulator's story had a fault of its own:
it handed the order to drain to the node that it had paused.

## What lost, or was left

| Option | Result | Why not |
|---|---|---|
| Hold every bulk request whose path has a repairing machine, and let such machines refuse sealed gets (`4d19c30b`) | 6.08 s for 5×7, and right of way 6.08 beside it; one run, on a busy host | No better, and it stops ranks that the loss has not touched |
| Buddies that go by a rank's place in its machine, and not in its node (`d0957050`, bit 4) | 3.83 s (5.46) for 16×1, against 4.84 | With one rank a node, two machines send everything, and this makes it seven. But then any two crashes at once lose data, where two pairs in seven do. Nodes of 16 ranks are spread already |
| Packing the input | Not tried | It would [flatter Halcyon](packing.md) |
| Taking pages on other threads | Not tried | It was a tenth of a second here, and up to 1.9 s on a host without free cores. Real machines may differ |
| Fewer repairs at once | Not tried | With the links to themselves, the busiest was full to the end |

**A wrong guess** was that the rig's 16×1 stands for the real 16×16. Its stall comes from two senders, and the real one's more likely from traffic. 5×7 with `FERRY_MIRROR_WIDTH=7` is nearer.
With the default width, which exceeds its machines, the buddies of 5×7 lie on four machines, and the stall was 8.0 s with right of way alone.

## What remains

None of this was run on real machines. The stall is a lease plus the slowest sender's bytes, and the rig's floor, which pools all links, cannot be reached. On the real machines the slowest must send
two shards of 512 MiB at 210 MB/s: 5.1 s if they are written all over, and 2.6 s for the input alone. So half of 5.9 s needs one of two things:

- **Fewer shards on slow machines,** which would also raise the healthy rate.
- **Copies that are whole segment by segment,** so that no write waits for the sealed input. The silent holder would stay a holder of the input, and a takeover would have to join two nodes' segments, or serve
  a shard of which one segment is lost. That changes the view, the takeover and expulsions. It was neither modelled nor built.

Ranks that [run ahead](running-ahead.md) do not wait, so right of way does not stop them. With `--run-ahead 128` the 1×4 job lost only 1.6 s of work, but its repairs took 7.8 s (two runs).
Holding every path through a repairing machine should trade one for the other, and was not tried there.

A repair onto a machine that is sick is still waited for, and right of way makes others wait with it, for up to four leases.
