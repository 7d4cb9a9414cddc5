# Any lane answers a get

**Problem.** `libarmci` at 4×8 ran at 330 thousand operations/s with one seed, and at 244 with another. [Counting each lane's load](legs-of-a-request.md) showed why. One lane was busy for 92 or 97% of the
time, and most others for 40%. Its namesakes on the other nodes were not busy, so its work came on ranks' own sockets: the gets of the hottest blocks. Such programs seal nothing, so no cache takes those.

**Outcome.** A rank asks the lane of its own number, and that lane reads the shard as a rank of its node would: without a lock, and checking afterwards. So the gets of a hot block are spread over its node's lanes.

## Why it is sound

- A get takes a rank's own socket only if the rank has no unfinished write to that shard. So it need follow nothing.
- `LocalPath` already shows no write that is not mirrored, and needs the lease and an open gate. The gate is closed or barred in a move, beside a stalled rank, and while a copy is dormant or damaged.
- A primary serves only an origin that knows of the same failures. So the other lane requires that the shard's lane has the same view as itself, before the copy and after it.
- A late get may meet a segment that is being freed, which a rank's own get never does. So the lane looks at the segment again.
- Anything else is refused, and the rank passes the get to its agent. For 10 ms it then asks the shard's own lane, which can wait. Otherwise each get of a block that is often written would take two round trips.

The simulator's mixed campaign sends such gets, though without a network, and it cannot stop a lane within one. With the check of the stripes taken out it fails at seed 1,631. With that of the lease taken out it passes
5,000 seeds, so a test with real processes covers the lease.

## The options

By lot within one run, on quiet 32-core EPYC virtual machines with emulated nodes. Each column is another seed, and so has its hot blocks elsewhere. Figures are percent of the rate, with standard errors of about 1.

| `c490811f` | Seed 1 | Seed 2 | Seed 1, with 200 µs of work |
|---|--:|--:|--:|
| Any lane, copying each reply | −5 | +14 | −2 |
| **And lending [kept copies](cost-of-an-operation.md#kept-copies),** there without the checks | 0 | +18 | 0 |

With the checks (`1659e96c`), seeds 1 to 4 gained 2, 13, 4 and 1%; sums were held in half of those epochs, which may flatter it. With 256 counters for hot ranges in place of 16 they gained −3, 12, −1 and −1%, so
the 16 stay. With 200 µs of work nothing changed. **So it lifts the unlucky seeds to the level of the lucky ones, and no higher.** There the cores are the limit.

**Holding sums** in a corked socket until a rank waits for them had [gained a tenth](cost-of-an-operation.md). Here it lost 6 to 10% in each of eight runs, and did nothing with 200 µs of work. This form told the lanes at every wait,
even for a get, which gave them half as many turns again. So it does not refute the idea, but we did not try a better one.

We had hoped that kept copies could go once the load was even. But they also save the kernel's copy, which is the largest item in the lanes' profile.

Halcyon's gets are sealed, and still go to the shard's lane on the mirror, which can lend them. So nothing changes for it, with Zipf, uniform popularity or `--full-precision`. Nor does it for jobs too large for own sockets.
In the comparison's blocking gets a rank's partner has the rank's own lane, so those do not take this path, and small gets on it were not timed.
