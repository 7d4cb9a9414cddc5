# Which gets to start early

**Problem.** Halcyon had no default that suited both kinds of network. Without `--prefetch` it lost 28% on [real links](sixteen-machines.md) with round trips of 2 ms.
With `--prefetch 15` it lost 15 to 29% on one machine.

**The cause on one machine** is the processor's cache. Three quarters or more of the gets at 4×8 are served from the node's own memory, and such a get copies when it is
*started*. Sixteen tasks' buffers are 2 MiB, and a core has at most 1. So each block was copied into cold memory, and fetched from there again.

**Outcome.** `ferry_is_far` says whether a get is worth starting early: the bytes must come from another node, and either a round trip takes over 150 µs or ranks outnumber cores.
Halcyon starts those of a whole claim at once, and makes the others just in time, always into the same two buffers. `--prefetch N` means what it did.

## The options

On a quiet 32-core EPYC virtual machine with emulated nodes, by `bench/engine-trial` of `1245795c`. Each row is one verified run of 8 to 24 s, which drew the variant by lot every
50 ms, or 200 ms at 16×16 ([the method](cost-of-an-operation.md#how-it-was-measured)). Figures are percent of the rate without any early get, with a standard error of 1 to 1.5.

| Started early | All, 1 task ahead | All, 15 | From other nodes only: none, but first within a task | 2 tasks | 15 | The default takes |
|---|--:|--:|--:|--:|--:|---|
| 4×8, Zipf | −2 | −21 | +1 | −2 | −3 | None |
| 4×8, uniform | | −25 | 0 | | −14 | None |
| 16×16, Zipf | | −12 | | | **+6** | The last |

So where each rank has a core, even a get from another node should be made just in time: it takes 0.2 ms, and its data lands in a warm buffer.

- **A depth that follows the measured wait** needs no new call. But at 16×16 a get waits as long as on the real links, for cores. It would choose "all, 15" there, and lose 12% where 6% can be gained.
- **Running a claim's tasks in the order in which their blocks arrive** would need few buffers. But a task of a pool must repeat its accumulates in the same order.
- **Putting off the copy of a started get until its wait** would help unchanged programs. It saves only the second pass over the cold buffer, and a get would no longer be complete
  without a call. It was not built.

## A wrong guess: that every other machine is far

That was the first rule. But [the rig](rig.md) has full links without any delay, and there early gets lose. These are operations/s on 6 machines at 400 Mbit/s, by turns, all verified.

| Ranks a machine; seconds | No early gets | Those from other machines | All |
|---|---|---|---|
| 4; 8 | 10,275, 10,127, 10,223 | 9,188, 9,407, 9,561 | 9,474, 9,292, 9,335 |
| 4; 25 | 13,581 | 12,978 | |
| 1; 25 | 12,602 | 11,851 | |
| 16; 25 | 14,734 | 14,113 | |

The bytes are the same. We suppose that a rank then uses its link in one direction at a time. So the rule goes by the kernel's least round trip, as [polling](polling-by-measure.md) does.
**The limit of 150 µs is reasoned, and not measured:** we had no network between the rig's 10 µs and 2 ms.
