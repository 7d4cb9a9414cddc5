# The profile

People who tried ferry could not learn from it why a job was slow. `top` had no row for collectives, gave no share of time,
and called arrays "segment 7". The aims: nothing when off, under 3% of Halcyon when on, a bounded size at 4,096 ranks,
and something left after a crash.

## Choices

Only those in bold were built, so the others have no figures.

| Question | Options |
|---|---|
| What is timed | The meters' samples would do for rates, but a stall of a second in one get of 512 is either missed or counted 512 times. A sampling thread gives no spans, and wakes on crowded cores. **Every call, in the frame that the meters already have**, split wherever it waits for an op, a mutex or a signal. |
| Where it is kept | A mapped file outlives a kill whole, but a full or stale shared disk then ends the rank with SIGBUS. The agent could write for its node, but under MPI it ends after the ranks, and nobody would be left to print. **The rank's heap, which a thread of its own writes out.** A kill loses the last second, or up to 30 s of a long job. |
| Which spans stay | The first show only the start, and the latest lose the stall. **The longest of each kind.** A job with many equal calls looks thinner than it was. |
| Who was late | Comparing arrivals needs synchronised clocks. **Whoever waited least.** If the straggler changes from step to step, nobody stands out, and only the timeline shows it. |
| Names | An option of the allocation would not reach restored segments or the results of arithmetic. **A local call.** |
| Failovers | **Each agent keeps its last 256 changes of view** in the node's memory, and ranks copy them. They do not say which node was silent; the waits do. |

## What it costs

On two cores of a machine with a load of 80 to 130, so the wall times are noisy.

| | |
|---|---|
| A local get of 8 bytes, best of 30 rounds, three runs | 53 to 62 ns before the profile existed, 54 to 66 ns with it off, and 195 to 236 ns with it on (first version) |
| Halcyon, 2 nodes of 2 ranks, first version: 16 alternating pairs of 3 s | 5.6% ± 3.0% fewer operations (mean and its standard error) |
| As it is now: 50 pairs of 1.5 s, and 70 pairs of 1 s | 3.7% ± 1.3%, and 1.9% ± 1.7% |
| The same by `perf`, as a share of all samples | 1.05% in the profile's functions, and about 0.6% in its writing threads, which overlap. The clock and the locks were lost in the noise. |

So the samples say about 2%, and the wall clock 3% ± 1%. On a quiet machine of 32 cores, at `ed223b32`, it was **1.8% ± 0.5%**: 24 pairs of verified runs of 3 s at 4×8, by turns, with means of 463,000 and 454,000 operations a second. Those nodes did not count as machines, so nothing was encrypted.

The first version kept spans in a heap, and locked its books at both ends of a call. Its functions took 1.4%, mostly in cache misses,
since each block of 64 KiB evicts the books. Spans are now appended and halved now and then, and the program's time goes along with the next entry.

## What was wrong at first

- Three of Halcyon's four ranks showed 52% in the program, and the fourth 3%. The three have a thread that naps between calls,
  and its naps counted. Further threads now count only processor time in gaps of over 1 ms.
- A call was a collective if it had waited for other ranks. Under load the last rank often finds its answer without a wait,
  so 14 of 25 runs of the test lacked a barrier, and that of the very rank that mattered. The frame of collectives now says so.

## A first use

Somebody who had read only the manual profiled a Python job of 8 ranks on 4 nodes, with slownesses that another had planted, and did
not read that program. From one run of 2.2 s:

| The table said | So |
|---|---|
| 44% in `ferry_barrier`, "rank 3 last". That rank spent 54% in the program, and the median 18%. | Rank 3 has three times the others' arithmetic. Share it evenly, or by a pool. |
| 20% in 64,000 gets of `screen`, of 500 KiB in all, and 89% of that waiting for node 3 | Each get is one number, and all lie on node 3, whose agent was four times as busy as others, and whose own ranks idled. Get them at once, or seal the array. |
| 5% and 4% in `ferry_wait` of `density` and `basis`, with no bytes | Nothing could be said. The timeline showed gets of 16 KiB, about 1,300 of each array. If those do not change, sealing would let nodes cache them. |

The last row was the table's fault. Python starts a get and then waits, and the start was too quick to be shown, though only it has the
bytes. Now a wait brings along the call that has moved most of its array. Two things stay unclear: the table does not say whether an array
is sealed, or is read again and again; and "ranks 0, 4-7 last", of an allreduce with 2%, named most ranks and pointed at nothing.

## Not done

The timeline has been parsed, checked for nesting and drawn, but not opened in Perfetto. The bound at 4,096 ranks was checked with
made-up records. There are no source lines. A wait for a write is charged to the primary, even if the mirror is the slow one.
