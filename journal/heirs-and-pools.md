# What an heir reads of an open pool

**The problem.** Three mechanisms rested on one sentence: nobody can read an output before its pool ends. A fence parks late sums,
a task's sums keep no order with other writes, and a task's warning waits for the pool's end. Then heirs learnt to read outputs, and
nobody went back to that sentence. [The bug](bugs/heir_misses_what_a_pool_held_back.md) has what came of it.

**The rule.** An heir's read has all that was confirmed, in order and with its warnings, or is refused.

## Parked sums

Only the chosen option was built.

| Option | Verdict |
|---|---|
| No parking where heirs may come | Every program with entry points would wait for its slowest machine again. It mends neither the order nor the warning. |
| One heir delivers, under a word in the ledger | A look at the tallies and the writes that follow are two steps. So the others must wait for that heir, tell its death from its pause, and shut out its late writes. But heirs are never admitted, so their deaths are no failures that a shard counts. Its writes would also need two copies, and so room, in a job that is ending. |
| All heirs deliver, and a primary drops a part that its tally has | It needs no lock. But a visitor's tally may be in an archive, where the primary cannot look. |
| **Each heir adds the missing parts to what it reads** | Chosen. Heirs still write nothing, so any number may run, stop or die, and a later one finds what the first did. |

It is the same reading of parcels and tallies as a survivor's, with the heap in place of the wire. An heir adds the terms where it adds
partial sums. Outputs without those are read in place, by accesses and gathers too, so their pools still do not park. If the ledger or
an area is lost, or the heap is short, the heir is refused every segment with partial sums.

**The price.** Every heir reads the ledger, and the four areas of each rank that held a task. That is quadratic in the ranks, as the search
for warnings is, and includes stale parcels. It was not measured beyond twelve ranks. If it matters, read the pieces' heads first, and only
the parcels that name an open task.

The record must have the pool's plan. It had that only if the pool came straight after an entry point, so a pool that may park now writes the
record once more as it begins. The plan leaves the record before the tallies go. Otherwise an heir could find a parcel and no tally, and add it twice.

## Order

| Option | Verdict |
|---|---|
| Refuse an output whose tallies have a gap | A tally does not say which target a missing part was for. After a node's crash nearly every task has such a gap, so heirs would get nothing. |
| Make a task's sums ordinary writes | No more held writes, so one slow shard stops the rank. |
| **A write that would pass a sum first covers it, as a flush would** | Chosen. Parked is as good as durable for an heir, so a slow target still holds nobody up for long. |

It applies only once the program has had an entry point. Sums that stay in one shard of their target never wait, which is so for Halcyon's.
A task that alternates between a target's shards, or between its hot and cold blocks, pays a round trip each time, as a plain phase does.
An independent test measured that: 40 tasks of 400 such sums took 0.79 s on loopback, where they had taken 0.09 s. [It is open](../tests/open/entry_point_slows_alternating_sums.sh).
A task that waits often could send its hot blocks' sums to their homes. That was not built: it would help a few ranks, but thousands would then queue at one home, whereas the waits cost a constant factor.

Two more holes showed on paper, and then in tests:

- A fence parked sums while an earlier put to the same target was still on its way. If the node then crashed, an heir had the sum without the put.
  A fence now parks only when all that it still waits for can be parked.
- A fence of a rank that ran ahead gave `FERRY_OK` and covered no sum. With entry points it now covers them. Claims still make no fence.

## Warnings

Shards remember that a task has rounded a sum until the pool's segment is freed, and an heir now asks them for that too. Before then, the
pool's end writes the warning into the record. Nothing says whether that call has returned, so heirs are warned until the next record.

## In the history check

The main client has no entry point, so it can have no heirs. That of `arrivals` now reads every cell, letter and output when it finds itself one, and
`scripts/check heirs` ends its jobs by killing all ranks: at any time, with a machine, or beside a frozen one. The cells and letters go to the rules that judge every other get.

Its usual terms of 8 bytes are never held, and integers soon go to partial sums. So these jobs add rows of doubles, with small bounce buffers, and two pools in three have no other load.
With b208ffd2, three of six jobs beside a frozen machine showed flags without their sums, and two of them missing sums too. `check.heirs` runs those two.
No rule has exact sums, so the check would still miss a lost warning.

The ranks kill themselves on seeing a file. Killed from outside, one by one, the first would be replaced before the last had gone.
