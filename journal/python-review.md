# What went wrong where the new Python calls meet

**Problem.** Contractions, irregular and absent tiles, arrays of indices, groups and chunk-wise files were built side by side, and each was tested alone.
So they were tried together, against NumPy 1.24 and 2, and against the release.

| Fault | How it showed | Remedy, and what was not chosen |
|---|---|---|
| `a[[1], True]` took the truth value for the number of an axis, and named other elements. | Random indices | It is refused, as beside slices. |
| After only a group had heard of a death, making an array gave "different calls". | Reading, then a kill | The ranks agree on the `tile` that was passed, and not on the one that the survivors would get. |
| An array made just after a death was filed under the tiles of before. `a.copy()` could then get other tiles than `a`. | Reading | It is filed under those that it has. |
| The bits of `einsum("ik,jk", a, a)` depended on the node that did a task. NumPy calls `syrk` if both panels are the same memory. | 2 of 200 cases differed between one node and four | One panel is copied. Always using `syrk` would be faster on the diagonal, but the plan would have to guess NumPy's rule. None of 1,200 cases differs. |
| Ctrl-C inside an `ExitStack`'s exit lost a callback. An access stayed open, and the array could never be freed. | A timer at random moments | Ending the accesses can be repeated. 2,829 interruptions left none open. |
| With too little memory, a contraction into a new array waited for `FERRY_GIVE_UP`. The release's `@` raises at once. | `RLIMIT_DATA` on one rank | Only a call that writes to the program's `out` waits. |
| After a `free()` that was refused, `a @ a` said that `a` had been freed. | Reading | A refusal leaves the array watched. Forgetting it only after a success was wrong: after Ctrl-C it was freed twice. |
| If one rank alone passed a bad shape to `+=`, `assign`, `fill`, `transpose`, `vdot` or `array`, and caught the error, the job hung. The release has the same code. | Misuse on one rank | That rank enters a collective which is refused on all. |
| So it did if Python itself refused one rank's `einsum`, `sum_over`, `elementwise`, `broadcast` or `allgather`, as for a doubled argument. | The same | The same, from a decorator. Not if a stray argument may be meant as the group: a call of the whole job would then hang where Python's error ends it. |
| So it did after one rank's bad argument to `alloc`, `allreduce`, `agree`, `tasks`, `admit`, `load`, `restore` or `save`. | The same | The same. A rank can then no longer mend its call alone, but it never could in C. A save does so only if an item shows that it is the whole job's, since a group's must not refuse the others' next collective. |
| Inside `local_tiles(write=True)`, `v @ v` saw one rank's stores, and the release all. | The same expressions on both | Two vectors are multiplied tile by tile. Refusing any operand with an open block would break programs that have stored nothing yet. |
| `masked + a` fetched all of `a`. `np.ma` ignores a priority once the class has an `__array_ufunc__`. | The same | The instance has `None` there, which only `np.ma` and its like see. |
| `from_dataset` unpacked a chunk for each absent tile: 3.3 s for 8 MiB in 32 x 32 tiles, against 0.08 s without absent ones. | Timing at three sizes | It goes by chunks, whose writes check the absent tiles anyway. |
| A gather of two elements took 130 ms with a million irregular tiles, to make arrays of their lengths. | The same | The tiling keeps those arrays. |
| `add=True` took two more arrays, and the manual says one. | Reading | The tasks add the old values. |

**What held.** 150 arrays of nine types, saved by the release on 3 and on 7 ranks, opened whole without a job, and on 2 and 4 ranks. Some 2,500 random
operations on random tilings gave NumPy's answers. So did every step of 26 jobs that mixed pools, scatters, contractions and saves, while nodes were
paused, expelled and killed, and newcomers joined.

**Left as it is.** `a[rows]` gathers element by element: 1,000 rows of 2,000 took 0.48 s of CPU, and the same slice 0.01 s. [Reads were mended later](call-times.md#other-changes).

**One element.** `a[i, j] = x` spent most of its time on a selection, a view and a broadcast. Without them it takes 12 µs in place of 33, and an accumulate 10 in place of 31,
on two nodes of a busy machine.

## Why the examples do not beat mpi4py

`bench/contractions` on 4 nodes of 2, on a quiet virtual EPYC. Milliseconds of one profiled call, as the mean over the ranks, and the median of three jobs:

| | Ladder | MP2 |
|---|--:|--:|
| NumPy's arithmetic | 217 | 1,387 |
| Finding panels and issuing their gets, which the profiler inflates | 57 | 12 |
| Waiting for gets | 10 | 52 |
| Putting results | 11 | 49 |
| Making and freeing arrays | 5 | 81 |
| Waiting for other ranks in reductions | 47 | 28 |
| mpi4py's whole call | 238 | 1,444 |

mpi4py is within 10% and 4% of the arithmetic alone, so nearly all of the other rows would have to go. Two changes were tried together, and taken out again:
all puts of a task under way at once (`c479a633`), and fetching MP2's next row during a pair (`b29a3883`). The first left the time for puts as it was. The second cut the wait for gets to 31 ms.

| Seconds, by turns | Without | With both | mpi4py, six runs |
|---|---|---|---|
| Ladder | 0.377, 0.310, 0.369 | 0.304, 0.333, 0.344 | 0.229 to 0.263 |
| MP2 | 1.75, 1.77, 1.77 | 1.70, 1.82, 1.77 | 1.38 to 1.68 |
