# A node that lags far behind stops serving

**The problem.** At [the full size](full-size.md), machine 77 lost half its cores and set everybody's pace. [Deals](dealing.md) move only mirrors, and [shedding](slow-machines.md) spares a node whose lane is busy.

**This is unreviewed, and has not run on real machines.** The rig's host had a load of 100 to 470, so times are hints. Each figure is one run, and every run was verified.

## What the records say

- While the job worked, machine 77 *received* 63 to 90 MB/s, as much as others, and *sent* 7 to 23. We take the difference for writes that it refused and got again. So the busier way, by which deals judge, hides such a node.
- It did shed in the end, at 234 s, after the work was over.
- **Speed tests shed nodes during the allocation:** four, one and seven in the three runs. A machine then sent 1.2 to 1.9 GB on average, when the job sends next to nothing.
  So of the 7.1 GB that we had put down to the first fill, only 5.6 were its own.

## The rule

`core/conductor/laggard.h` reads what deals already exchange, and sends nothing. A node vacates after four leases in which all this holds:

| It | Which spares |
|---|---|
| Lags four times as much as its partners, and for 1/64 of a lease | A job in which all lag |
| Sends under a third of the most that they have lately carried | A link of half the speed |
| Sends no more than they carry, and receives no more than two thirds of their best | A hot shard's primary, and its mirror |
| Carries a twentieth of their best | A distant node in a light phase |
| Takes no more memory from the kernel than it receives | An allocation |

No new move was needed. A vacating node already swaps with its mirrors first, is then replaced from the healthy copy, keeps two copies meanwhile, and gets no shard home.
It comes back by shedding's speed tests, and each relapse doubles its least time away.

```sh
scripts/rig --machines 10 --ranks-per-node 4 --mbit 200 --at 3:starve=95:5 --at 3:link=80:5 -- halcyon --mib-per-rank 8 --seconds 25 --prefetch 15
```

| One machine | Operations/s from then on, at `cc54a5dc` | With the rule | It fired after |
|---|---|---|---|
| Stopped 95% of the time, with 0.4 of the link | 2,350, 2,790; it never shed | 5,100, 4,000, 4,190 | 6, 8 and 13 s |
| Stopped 90%, with a quarter of the link | 2,550; it shed after 11 s | 3,110 | 13 s |
| Stopped 97 or 98% | It is taken for silent, and fails over | The same | Never |

The first of the three runs and those of the last row had earlier forms of the rule, and the third had no run beside it. Stopping a machine for 90% alone cost the job only a tenth, since its kernel goes on with the sockets.
In a longer run the machine mended, came back 8 s later, and stayed. The rule fired on no healthy node in any run, nor with `--zipf 3` (two runs), nor on a link of half the speed.
Only the simulator shows that an allocation is spared: the rig's took 2 s, which is too short to tell.

## What failed

- **Any memory taken as an excuse.** A working node takes a megabyte a second, so the rule never fired.
- **A least lag of 1/16 of a lease.** A stopped node's lag swung between 11 and 290 ms.
- **No least traffic.** `ATestCountsForNothingIfTheNodeWasBusy` then shed a node that was only distant.
- **This rule in place of the speed tests.** Without them a link of a sixth of the speed was never shed, and the job made 1,320 operations/s against 3,700. Once that node had dealt its mirrors, its logs lagged only 10 to 100 ms.
  We suppose that the queue stood in the senders' sockets, which no log sees. So the tests stay, and this is a second way in.
- **Timing writes at their origins too,** in a trial that was not kept. That link then lagged 700 to 1,500 ms against 25 to 110, so this is the better sign. But it was shed only after 23 s,
  since it had held its partners back from the start: their best was half of their links, and it sent a third of that.

## The last shard

**The last shard to leave is probably one whose *primary* is the slowest machine.** Only a primary sends a third copy, and in a fill that copy shares the link with its 16 logs. It then ends when the fill does.

- On `cc54a5dc`, we drained a healthy node of eight during a fill in which another's link had a third of the speed. It went from 32 shards to 8 in 20 s. Seven more took 34 s, and one was left 4 s before the fill ended.
- In two fills with deals, the slowest machine's three copies took 18 to 31 s, and the last ended 0.3 s before the fill. None was given up or tried again.

So node 140's last shard would be a sign of the slow fill, and not its cause. The records do not name that shard, so this is not proved, and they do not say why that fill was so slow.
We found no hang in reading the move's steps, and all fills on the rig ended.

## Deals during a fill

```sh
scripts/rig --machines 8 --ranks-per-node 16 --mbit 60,100,120,130,135,140,150,155 -- halcyon --mib-per-rank 16 --tasks 128
```

| | The fill, s |
|---|---|
| `FERRY_SHED=off` | 39.3, 40.4 |
| Deals, with the speed tests taken out | 48.7, 49.6 |
| The same, but no mirror is dealt whose primary has a slow link | 39.2, 39.4 |
| `cc54a5dc` as it is, with deals and tests | **73.7, 75.3** |

Deals gained nothing, since the slowest machine must still send its own input. They did harm when the second slowest dealt, which made the slowest send three more copies. `Dealer::can_send` prevents that,
if the slowest has dealt first. What it costs a long job to leave those mirrors was not measured. We first put this into `Moves`, where the simulator found shards that never reached their buddies.

**Speed tests do more harm than deals.** The rule for lost packets also shed a healthy node in three runs, once the fastest. `cc54a5dc` shed one in three runs too, for a reason that was not recorded.

## What is left

1. Begin no speed test during an allocation or a fill. Better, time writes at their origins, and find a measure of speed that lets the tests go altogether.
2. A node that passes its tests and lags only while it serves still comes back, after 8, 16, 32 leases and so on. That is damped, and not at rest.
3. A node that is taken for silent again and again gets too few readings, and its shards go home each time. Its partners should judge it.
4. Nodes that share a machine never shed, since they could not test their way back.
5. A shed node's own ranks stay slow, and the fold took 7 to 8 s with or without the rule.
6. Let the mirror send a third copy if the primary is the slower.
7. No history check has run on this, nor any sanitizer, nor the whole suite. No random campaign aims at the rule.
