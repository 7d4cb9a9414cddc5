# A rank that was stopped in a scatter held up its target's whole part

**Found by** an independent test of the documents' promises.

**How it showed.** A rank scattered sums into the first and the last word of 64 MiB of unmirrored memory on its own node, and was stopped in that call.
Another rank's get of a word in the middle gave `FERRY_ERR_UNREACHABLE`. Only operations on the bytes that are being written may wait.

**Cause.** Nobody can complete a write without a log for its rank, so the rank announces its bytes, and others wait for those. It announces one range,
from the first byte to the last. Vectors did the same, also by their short cut, and so did mirrored memory in a job of one node.

**Fix.** A rank applies only rows with a stride, or a single one. It hands any other piece to its agent and waits for it, as it already did when a stopped rank held its stripe.
The short cut for writing whole vectors is gone.

| Option that lost | Why |
|---|---|
| The agent only for pieces that span over 256 KiB | Words between nearer elements would still wait |
| Lock and announce each row by itself | A row in the middle may have to go to the agent. If that is refused, the call has done half of its work |
| Move the announcement from row to row | The agent works beside an announced range, and would have to agree to each move |

The last two were reasoned, and not built.

**Test.** `tests/stories/stopped_scatter_holds_up_nothing.sh`, which fails at `9c759a98`.

**Cost.** Scatters and writes of vectors to a rank's own node, where the memory has no log. So do strided writes of three or more dimensions whose planes are each one row.
These are µs for a scatter of sums in a job of one node, by turns, at a load of about 45 on 32 cores:

| Elements | `9c759a98` | Now |
|--:|--:|--:|
| 8 | 0.9, 0.9, 0.9 | 50, 35, 14 |
| 8,000 | 509, 439, 471 | 798, 751, 657 |

A gate that could announce a list of rows would win that back.

**Attack.** An independent test compared 21,600 random scatters and vectors with a model: under open accesses, from sources that overlap their targets,
through `ferry_pointer`, with each kind of sums, and packed. It ran phases, and 40 pools in jobs of one node whose ranks were killed at random moments.
It scattered around a stopped rank's put, and while a paused node held all the ops and bounce buffers that it could. Nothing was wrong.

It found one more cost. While the rank's own agent is paused, such a write gives `FERRY_ERR_TIMEOUT`, and later writes to that target `FERRY_ERR_UNREACHABLE`.
At `9c759a98` all of them succeeded. The first counts once when the agent wakes, and libarmci waits for that.

**Later** the second option that had lost was built, since ranks of one node are to reach each other without the agent. Its flaw was that the rest of a piece might be refused.
So the rank now reserves the op first. It then locks, announces and applies one row at a time, and only rows from the first that it cannot lock go to the agent, in that op.
A stopped rank thus holds up one row. No list in the gate is needed, which would have had to have room for every thread. A task's scatters still go through the agent, since
one receipt stands for the whole piece. `stories.local_scatter_needs_no_agent` stops the agent meanwhile.
At a load of 180, 8 elements took 1.05, 1.23 and 1.03 µs, against 0.82, 0.74 and 0.81 at `9c759a98`. For 8,000 it was 706, 897 and 1,417 against 493, 505 and 457.

**Attack.** An independent test sent scaled scatters and overlapping vectors row by row, from two threads of each of two ranks. All agreed with its model.
