# Polling by what is measured

**Problem.** On real machines with a round trip of 2 ms, the agent took 1.6 cores for 4,500 requests/s, and 0.48 with `FERRY_SPIN=0`.
A lane polled whenever its work came at short intervals, and it does there too. But nobody gains from a wake-up saved beside 2 ms.
Whether ranks polled was looked up in [a table](full-nodes.md) of cores, ranks and lanes, which knew nothing of the network.

**The rule** (`base/time/spinner.h`) is now the same for every thread: it polls only if it expects to wait less than a third of
`FERRY_SPIN`. It expects the longer of its own recent waits and two round trips to the node's farthest partner.

## Which round trip

| Measure | |
|---|---|
| How long this node's requests take | An agent that only serves has none. And queues make them long on a crowded machine, where lanes should still poll |
| The conductor's pings | Few samples, each with two wake-ups and whatever the scheduler adds |
| **The kernel's least round trip, on the connections that carry the pings** | It is there from the handshake on, and has neither queues nor wake-ups. On 330 loopback connections of a job on an overloaded machine, the median was 6 µs and the most 60 |

Only the last was built. The *farthest* partner counts, since with many nodes on a machine the near ones may be the majority.

The cost of a wake-up is not measured at run time. It is a few microseconds on a core that is awake, and a whole time slice on one
that is taken, so a measurement would mostly follow the load, and ask for polling just when cores are short. `FERRY_SPIN` stands
for it.

With every packet held for 1 ms in a tunnel, Halcyon at 2×8 without the cache gave this, in one run each on a busy machine:

| | Operations/s | CPU per operation, µs |
|---|--:|--:|
| `d9f0e9b` | 9,420 | 478 |
| `d9f0e9b` with `FERRY_SPIN=0` | 9,140 | 124 |
| With the round trip in the rule | 9,360 | 125 |
| That with `FERRY_SPIN=0` | 9,160 | 131 |

On 16 real machines the agent's CPU for a request then fell from 324 to 122 µs, the same as with `FERRY_SPIN=0`.

## Can a rank's own waits replace the table?

Ranks that outnumber the cores wait long, so they should stop by themselves. The commit "Add switches that let ranks poll by their
usual wait" tries that, and has the script. On an idle 32-core EPYC over loopback, in runs of a second, taken in turn. Thousands of
operations/s, as the worst and the best of three runs (series A) or four (B, on a quieter host).

| Series | A rank polls | Halcyon 4×4 | 4×8 | 16×16 | 4×8, 200 µs of work | 2×16 | Gets of 1 KiB, 4×4 | 4×8 | 16×16 |
|---|---|---|---|---|---|---|---|---|---|
| A | Never, nor does a lane | 221–260 | 260–282 | 197–206 | | | 106–110 | 185–187 | 359–391 |
| A | By the table | 274–371 | 341–406 | 191–212 | | | 503–583 | 164–433 | 333–432 |
| A | If it usually waits under 250 µs | 325–357 | 312–345 | 193–215 | | | 538–614 | 328–767 | 358–400 |
| A | Under 600 µs | 346–381 | 384–411 | 205–211 | | | 512–576 | 265–598 | 315–347 |
| B | By the table | 349–389 | 399–408 | 196–219 | 173–179 | 454–494 | 589–619 | 517–615 | 420–439 |
| B | **Under 350 µs** | 356–423 | 378–392 | 203–208 | 161–173 | 438–492 | 596–632 | 507–683 | 426–457 |
| B | Under 500 µs | 371–388 | 386–416 | 191–203 | 158–172 | 410–460 | 557–614 | 554–606 | 392–422 |

In series A the gets are one rank's count times the ranks, which is why they scatter. One agent that was offered 120,000 requests/s
took 1.0 core with every design. Its p99 in series B was 1.0 to 1.3 ms at 350 µs, and 0.9 to 157 ms by the table.

The finished rule, with a third of `FERRY_SPIN` for lanes too, then ran three times in turn with the table:

| | Halcyon 4×4 | 4×8 | 16×16 | 4×8, 200 µs of work | 2×16 | Gets of 1 KiB, 4×4 | 4×8 | 16×16 | An agent at 1,000 requests/s, cores |
|---|---|---|---|---|---|---|---|---|---|
| The table | 377–397 | 366–429 | 233–244 | 164–177 | 428–495 | 543–602 | 501–554 | 396–433 | 0.07–0.08 |
| **The rule** | 381–449 | 410–433 | 246–253 | 156–158 | 468–483 | 564–594 | 490–610 | 395–424 | 0.08–0.09 |

**The trade.** With a rank on every core and 200 µs of work in each task, the rule is about 7% slower. At 2×16 it takes a fifth less CPU
(48 µs an operation, against 60 to 67), and the rest is level or a little ahead. We took that for a rule that needs to know nothing
of the job's shape.

## Wrong guesses, and what is left

- We expected the lanes' 250 µs to suit ranks. It cost 4×8 a seventh, probably since waits there lie on both sides of it.
- The 7% may come from a few long waits that raise the mean. Counting each for less was not tried.
- We took polling to pay at 16×16. In series A, never polling was level.
- Round trips between loopback's and 2 ms were not tried, so the limit of 167 µs is reasoned and not measured. On a network quicker than
  that, a lane still polls while it moves bulk data that nobody waits for.
- One far partner ends polling for its whole node, also for transfers that stay within the machine.
