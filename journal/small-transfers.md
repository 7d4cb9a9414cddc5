# Many small transfers

**Problem.** [The table of calls](call-times.md) had a histogram at 10 times MPI's time, and scattered words within a node at 24 to 40
times a plain loop's. Short rows took 5 to 17 times. In a pool, a long vector that did not ascend took up to twice as long as in `6bee394d`.

Profiles and the code gave four causes.

| Cause | Remedy |
|---|---|
| Each row chose its verb, type, rounding mode and vector width anew: about 10 ns for an addition of 0.7 | One loop for a whole series of rows (`memory/ops/row_series.h`) |
| A vector was read about ten times, and copied into records of 40 bytes, before a byte moved | One pass (`lib/vector_survey.h`), and in shared memory no copy |
| A word travelled with a description of 24 bytes, which each node read four or five times | A **list**: 8 bytes a row, read by a vectorised loop |
| An accumulate of 8 bytes was an op, a message, a log entry and a confirmation | A **batch** (`memory/ops/batch.h`) |

## Figures

A quiet virtual machine of 32 cores, 4 nodes of 4 ranks, by turns with `9243b656`, three runs each. Runs still differed by up to 3.6 times, so the ratios
have their range. Inputs have 146,000 doubles, and a histogram or a hash table 9,124 keys a rank. All is mirrored but the rows within a node.

    ferry bench calls --only '(^C (far|near-unm).*large.*(get|put|accumulate) (scattered|short rows))|histogram|hash table'

| Work | Before, µs | After, µs | Ratio before | Ratio after |
|---|--:|--:|--:|--:|
| *Beside MPI* | | | | |
| Histogram, a call for each sum | 30,300 | 6,860 | 9.3 | 1.9 (1.6 to 2.1) |
| The same through `libarmci` | 29,200 | 11,300 | 9.1 | 3.5 (2.8 to 3.6) |
| Histogram in one call: C; Fortran; Python | | 3,500; 3,990; 4,740 | | 0.95; 1.07; 1.19 (0.4 to 1.8) |
| Hash table: C; Fortran; Python | | 4,050; 3,650; 5,740 | | 0.65; 0.59; 0.97 (0.35 to 1.24) |
| Scattered sums to one far rank: a call for each; a vector | 138,000; 20,100 | 29,900; 4,410 | 11.9; 1.9 | 2.0 (1.5 to 3.9); 0.28 (0.25 to 0.87) |
| *Within a node, beside a loop* | | | | |
| Short rows: get; put; accumulate | 469; 978; 1,780 | 113; 150; 233 | 6.1; 10; 18 | 1.5; 1.5; 1.3 (1.1 to 2.3) |
| A vector: get; put; accumulate | 4,150; 7,470; 13,100 | 989; 819; 1,070 | 22; 31; 49 | 5.8; 3.8; 4.0 (2.6 to 8.3) |
| `ferry_scatter` | | 3,680 | | 17 (11 to 20) |

Vectors miss the goal of 2. The best of 15 calls took 2.3 to 3.6 times the loop. They read 24 bytes a word twice, since all is checked before anything
moves, and the loop reads 8 once. A scatter also sorts by rank, copies, and is cut into pieces even in shared memory.

`bench/tables-against-mpi4py` has uneven keys and a global array, whose indices are turned into addresses by NumPy. With 100,000 keys a rank, a histogram took
29.6 ms against mpi4py's 19.8, and a hash table 41.3 against 38.1. With 10,000 they took 4.7 against 3.0, and 7.6 against 5.9.

A task's vector of 146,000 words to another node, in ns a word, the best of 15 calls and the median of three runs:

| Order | `6bee394d` | `9243b656` | After |
|---|--:|--:|--:|
| Shuffled; with repeats | 117; 77 | 123; 135 | 42; 44 |
| Ascending; descending; evenly spaced | 65; 75; 69 | 43; 70; 46 | 30; 32; 27 |

**One cost.** A lone accumulate of 8 bytes in a job of one node went from about 55 ns to 68, and to scattered words from 93 to 109. A lone put went from 46 to 65 on the quiet
machine, but not on another. We have not found why. Keeping the piece's rows in registers changed nothing, and neither did a prefetch before the lock.

The first three remedies were not timed one by one. The rows with a call for each sum show the batch alone, and short rows within a node the loops alone.
We had taken the one pass over a vector for vectorised, and it was not: it carried the last piece's end from turn to turn. Loading that again took it from 2.4 ns a
word to 0.55. Prefetching the targets gained at most a fifth of one pass, and was left out.

## Batches

Open MPI is quick here because it keeps small operations in a buffer until that is full, or the program flushes.

| Option | Why, or why not |
|---|---|
| Keep them in the rank, as MPI does | Every get, atomic, access and flush would have to empty the buffer first. A rank that adds to a counter and then polls memory would hang, without a timer. Not built. |
| The lane joins neighbouring ops | The rank would still pay for an op each, and have only its share of 1,024 under way. Not built. |
| **The rank hands the op over at once, and appends to it until the lane takes it** | Nothing waits, so there is no timer, and the order of a target's writes needs one rule: only the newest op may grow. Batches are as long as the lane is late. |

The first sketch laid out offsets and then data, and had the lane move the data down when it closed the batch. But a rank that is stopped
in an append may store its offset at any later time, and that is just where the data would have gone. So both grow outwards from the middle of
the page, and a late row lies outside the payload. The simulator makes that late store on purpose.

The count is in the op and not in the page. A rank's pointer to its newest op can be stale, and a page that was used again could pass for an
open batch. An op cannot, since the lane closes it before it finishes it.

A batch begins only behind an unfinished accumulate of its kind. So a lone one still takes no page, and still goes through shared memory.
Repeats of one sum are left to the lane, which adds them up for all ranks. Puts are not batched: nothing asked for it, and it was not tried.

Batches at first went to any memory, and a review found that this broke a promise of old programs. In unmirrored memory, and in a job of one node, the primary
puts off a whole op if one row meets the bytes of a stopped rank. So of four accumulates, of which only the third met them, the second waited too,
and so did a get of a word that none had named, since it lay in the batch's hull. Both gets gave `FERRY_ERR_UNREACHABLE`. Noting rows in place
of the hull would have mended only the second get. Taking a batch apart in the lane would mend both, but its rows have no ops of their own. So such memory
takes no batches, and a loop of small accumulates into it costs an op each. That cost was not measured again.
Nor are a task's accumulates, since each has a receipt.

## A vector in a pool

All runs of a task must cut the same pieces, so a vector is [sorted and joined first](bugs/fortran_rerun_from_larger_scratch.md).

| Option | Why, or why not |
|---|---|
| Keep the caller's order, and fail the pool if a later run has another | Free, and never wrong. But it takes back a promise that a crash in Fortran had shown the need for. |
| A hash that sums f(end) − f(begin) over the rows, and pieces cut by position | It needs no sort. But shapes are cut otherwise, so a vector would first have to be proved no shape. Not built. |
| **Sort by digits, and cut short uneven rows into equal ones** | The promise stays. |

We guessed that the sort was all of it. With the sort by digits alone, 146,000 shuffled words went from 115 ns each to 70, and ascending ones stayed at 40
to 50, on a busy machine. The rest came from joining: a quarter of the words touched a neighbour, so the rows differed in length, and lost the list and
its loops. Cutting them again gave 34 and 26. The first version of that cut dropped terms where the caller's rows were shorter than the unit.
`RunsOfATask.MayLayOutTheirTermsInAnyWay` caught it.

## Gathers and scatters

The hard part is the status. If the third rank's share is refused after two have gone, `FERRY_ERR_UNREACHABLE` would have the caller add those two again.

| Option | Why, or why not |
|---|---|
| A status for each rank | Every caller would need a loop that nobody tests. |
| Wait until all are accepted | It breaks the fifth promise. |
| **Take all memory first, and defer what cannot go** | As a large write does. One reservation serves all ranks, with an entry for each, so a flush of a healthy rank does not wait for a paused one. |

Two cases do not fit. A write under the caller's own access can be refused late, so a scatter to such an element is refused at once. In a pool each share has
receipts, and needs memory for them. If that runs out halfway the run is spoilt, and another completes it.

Sharing the reservation first dropped the rest of a deferred fill, whose end was not noted. `Fill.ThatTimesOutIsCompletedByAFlush` caught it.

The shares first began with the rank after the caller, to spread the load. A task that another rank ran again then differed, which the first test found.
They now begin with the first element's rank.

Python's global arrays had `__array_ufunc__ = None`, which also refuses `np.add.at`. They now have the method, and it passes `x + a` on. The other way was to
extend our replacement of `np.ufunc.at`, but that is meant to go once NumPy heeds the read-only flag.

## Minimum and maximum

They are two bits of an accumulate, and no new verb. So merging, batches, shadows, flushes and repairs needed no change. They are IEEE 754's `minimum` and
`maximum` with one NaN, which commute and associate to the bit. `std::min` keeps whichever zero came first, so merging would have shown. `ferry_allreduce` has the same code.

A phase refuses them, since a sum that came earlier may still be in a partial sum. Partial minima would need a neutral element in each slot, and a
rule against mixing. A pool needs neither those nor receipts, since a minimum may be repeated. They are not packed, since packing rounds to the quantum.
