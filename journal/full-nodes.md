# A rank on every core

> The table of shapes that was chosen here has since given way to [a rule of measured times](polling-by-measure.md).

**Problem.** With 4 nodes of 8 ranks on 32 cores, `armci_bench halcyon` ran at 0.8 of the best peer's rate. Requests queued
behind two lanes a node. And ranks and lanes took each other for strangers, so that [both went to sleep](spinning.md), and
every hand-over cost a wake-up.

**How it was measured.** On 32-core EPYC virtual machines with Linux 6.18, by the switches of the commit "Add switches that try
other ways to schedule lanes and ranks" (`8ab3740`). Each figure is one verified run of about a second, in thousands of operations/s. Two
figures are seeds 1 and 2, taken in turn with the other rows. Series A and B had different hosts. A third series is left out,
since its host took most of the cores away, and even MPICH fell to a fortieth.

## Four nodes of eight ranks

The first three columns of figures are `armci_bench halcyon`, by the work in a task. All rows after the second have 8 lanes
and [direct gets](direct-gets.md), unless they say otherwise. A thread is *patient* if it polls on until a yield takes 1 ms.

| Series | Design | No work | 200 µs | 2 ms | Halcyon |
|---|---|---|---|---|---|
| A | MPICH | 183, 183 | 142 | | |
| A | As it was | 147, 141 | | | 222, 217 |
| A | More lanes, and direct gets | 180, 177 | 129 | 37.3 | 278, 236 |
| A | Everybody sleeps; lanes have short slices | | | | 261, 244 |
| A | The same, but ranks poll | 179, 161 | 146 | 40.1 | 254, 248 |
| A | And ranks are at nice 10 | | | 41.6 | |
| A | And instead each core has one rank and one lane bound to it | 241, 245 | | | 333, 336 |
| A | Everybody polls and yields | 287, 208 | 162 | | 384, 358 |
| B | MPICH | 195, 196 | 136, 140 | | |
| B | **Everybody is patient; lanes have short slices** | **269, 230** | **159, 162** | **40.2, 39.6** | **395, 382** |
| B | The same, but ranks never give up | 277, 206 | 159, 165 | 40.3, 39.5 | 385, 379 |
| B | That, with the usual slices | 270, 226 | 166, 167 | | |
| B | That, but lanes give up after 300 µs | 267, 223 | 155, 150 | | |
| B | That, with slices of 20 ms for ranks | | | 40.8, 40.5 | |
| B | That, with 4 lanes | 210, 167 | 165, 162 | 38.6, 38.3 | 375, 380 |
| B | That, with 2 lanes and relayed gets | 143, 125 | | | |
| B | That, with lanes bound to cores | 278, 214 | 169, 172 | 40.8, 40.8 | 388, 392 |
| B | That, with ranks bound too | 288, 247 | 169, 175 | 41.1, 41.1 | 394, 397 |

Halcyon also went from 206 to 303 at 8×4, and from 376 to 528 at 2×16 (one run each).

**With eight other busy processes,** and no work in a task:

| | MPICH | As it was | Patient | Lanes bound | Ranks bound too |
|---|---|---|---|---|---|
| 4×4 | 131, 117 | 160, 146 | **230, 190** | | |
| 4×8 | 151 | 140 | **250** | 172 | 127 |

## More ranks than cores

| Design (series B) | Halcyon at 16×16 | Its CPU per operation, µs | One agent at 120,000/s of 4 KiB: p99, ms (cores) |
|---|---|---|---|
| As it was | 196, 207 | 127, 122 | 1.9 (1.0), in series A |
| Everybody polls on until a yield takes 300 µs | 203, 200 | 126, 127 | 516, and only half is served |
| **Lanes are patient, and ranks never poll** | **218, 207** | **116, 121** | **1.2 (1.0)** |
| The same with 2 lanes | 227, 222 | 129, 132 | 0.9 (2.0) |
| With 3 lanes | | | 1.1 (2.9) |

The Halcyon runs here had the usual slices; short ones alone gave 201 and 204. With 64 KiB and 16 lanes, the agent served 110,000
of the 120,000 requests/s, as before. It served all in one run in which lanes polled across gaps of 1 ms, with a p99 of 44 ms. But
that would keep an agent polling at 1,000 requests/s too.

## The choice

- **Ranks and lanes share cores by yielding**. A waiting rank's core thus does a lane's work, and no lane
  depends on a rank. Where lanes are few and busy, patient ranks gained nothing, so there the old rule stays.
- **The agent asks for short slices** (`base/sys/time_slice.h`), so that it displaces a computing rank when it wakes. That counts
  only when tasks are long.
- **Within one machine each rank that has a core gets a lane,** up to eight (`core/view/lane_count.h`). On real links
  [fewer lanes are better](real-machines.md), so their number is unchanged there, and so are the connections of a large job.
- **The limit on direct gets counts ranks,** and no longer ranks times lanes.
- Binding gains up to a tenth, and loses half beside another program. A higher nice value for ranks cannot be undone without
  root, and would slow the job against every other. Neither is done.

## Wrong guesses, and what is left

- We expected sleeping lanes with short slices to win. They gained nothing without long tasks. In that profile 12% of the cores
  were idle, and the largest item in the lanes was the unlocking that ends a wake-up.
- We expected to win back [the copied replies](loans.md) for Halcyon. Lending sealed replies, with no regard for safety, gave
  211 against 204 at 16×16, and 264, 248 against 254, 248 at 4×8. That does not pay for an owner of sealed pages. Unsealed
  replies cost more: with neither a snapshot nor a copy, 287, 208 became 342, 273.
- With 2 ms of work the median wait for two gets is 0.2 ms, but the p99 is 2.3 ms. Probably a woken lane sometimes fails to
  displace a rank. No design reached 44,000.
- Ranks that run a lane's turn themselves were not built: a stopped rank would then hold a lane.
- The polling was not measured on real machines, nor on a kernel without short slices.
