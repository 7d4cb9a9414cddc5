# Binding nodes to cores

**Problem.** At 16×16 an operation cost about four times the floor, against a goal of 3. A profile put about two fifths of it in plain
copies and additions, which ran far slower than in the floor's single thread. We suspected that bytes cross between cores
that share no cache: from a rank to its lane and back, while the scheduler moves both around.

**Options,** on a quiet 32-core EPYC, Zipf, 16 MiB a rank. Each cell is six runs in turn with the others of its series.

| Series | Way | Thousand operations/s: median (range) | CPU per operation, µs |
|---|---|---|---|
| A | As it was | 236 (224 to 252) | 102 |
| A | Stores into bounce buffers that bypass the cache | 236 (222 to 250) | 102 |
| A | Two lanes | 217 (211 to 238) | 124 |
| B | As it was | 270 (246 to 277) | 90 |
| B | Direct gets | 259 (246 to 278) | 97, and the fence's p99 doubles |
| B | Four nodes share 8 cores | 266 (248 to 286) | 89 |
| B | **Each node has 2 cores** | **303 (261 to 310)** | **74** |

So the suspicion was right: with nothing changed but where threads run, a sixth of the CPU goes away.

With Halcyon's default of 64 MiB a rank, on another machine, it was 12%: 114 µs against 101, and 213 against 228 thousand
operations/s (medians of three). That is still over four times the floor.

**Why it is not the default.** On a machine where other work kept 12 of the 32 cores partly busy, the same binding gave
109,000 operations/s against 299,000, and a fence's p99 of 187 ms against 12 (one run each). A node cannot leave its busy
cores, and every rank waits for every node. A hot node cannot borrow idle cores either. And a real job has one node on
each machine, where binding changes nothing. So it became an option, `ferry run --bind`, and the goal counts as missed.
The option was [removed later](what-was-deleted.md).

The switches of both series are in commits `3bfb165` and `19a57d3`.
