# A pool's sums are right, or its end says that they are not

**The problem.** A pool's loop need not look at statuses, so the library had come to guess what a task had noticed. A run that passed over a
timeout was *spoilt* and begun again. The same call twice in a row was a retry. A call of `ferry_last_error` meant that the error had been dealt
with. 26 pages in [bugs/](bugs/README.md) are about those guesses, and each fix added one. These were left:

- A task that [only logged its error, or read in another thread](bugs/pool_trusts_whoever_asks.md), had a wrong sum in a pool that ended well.
- So had one whose [next call looked like a retry](bugs/next_call_is_taken_for_a_retry.md).
- A spoilt run [kept its mutex](bugs/task_waits_for_mutex_that_rerun_keeps.md), or [its access](bugs/task_leaves_access_unended.md).
- A pause [had tasks run again](bugs/pause_repeats_task.md), and other reads [had no timeout at all](bugs/task_get_waits_without_timeout.md).

No sequence of calls shows whether a program has looked. So it must say.

## The rule

1. In a thread that has a task, a call repeats itself as `ferry.h` would have the program do: timeouts for `FERRY_GIVE_UP`, a lack of memory for
   `FERRY_TIMEOUT`. It says so on standard error. The pool's own calls use the same loop (`lib/api/watched.h`).
2. A call of any thread that fails all the same **marks** its rank before it returns (`lib/tasks/watch.h`). A marked rank adds nothing more, and
   finishes no task. The mark travels in the first round of the next meeting, which then ends the pool with an error.
3. `ferry_tasks_unwatch` turns both off for one rank and one pool.

If a marked rank dies first, every term that it had added came before the failure, its task is still in its cell, and whatever it had kept has died
with it. So the others finish with right sums. At first the mark was therefore written nowhere. But [what the rank puts does not die with it](bugs/marked_rank_leaves_wrong_input.md),
so its next write records the mark first. Nor do its stores and files, so [a mark now always outlives its rank](bugs/pool_ends_well_with_wrong_shared_value.md).

## Options

These were weighed on paper, unless a test is named.

| Question | Chosen | What lost |
|---|---|---|
| Does a marked rank just give its task back? | No, the pool fails | The sums would be right. But [we had built that](bugs/task_get_waits_without_timeout.md): the rank kept its bad bytes, nothing told it, and the *next* pool gave 200 for 400. |
| Which errors mark? | All | Only timeouts and losses. But an accumulate from an OpenMP thread gives `FERRY_ERR_STATE`, and one into the part of a rank that had failed `FERRY_ERR_BOUNDS`. Either leaves a term out. |
| Which status does the end give? | `FERRY_ERR_LOST` for that, else `FERRY_ERR_TASK`, with the cause in the message | The call's own error, as first planned. From `ferry_tasks_end`, a timeout means "call again", and `FERRY_ERR_NO_MEMORY` that the pool is still open. Every careful loop would spin for ever. |
| How long is a lack of memory repeated? | `FERRY_TIMEOUT` | Not at all: a shortage of a moment used to cost a run, and would cost the pool. `FERRY_GIVE_UP`: a task that holds the memory itself would hang for 5 minutes before it is told of the new call. |
| Do other threads repeat too? | No | It is simpler, and an OpenMP thread would sit out a pause. But a thread that watches over a job would lose its timeout just because a pool is open. |
| Longer timeouts, or a loop? | A loop around the whole call | Longer timeouts need no second try. But a kept mutex, a full heap and each kind of wait have clocks of their own, and nothing could be said meanwhile. The loop replaced three switches in `Silence`. |
| When may a rank be unwatched? | Before its first task, and it forgives earlier failures | At any time: that is `ferry_last_error` again. Without forgiving: the check's own threads can fail between the pool's beginning and the call. |
| An accumulate into an output that is refused for a timeout | It is still accepted, by deferring it | We had removed that, since it now repeats itself. But a program that adds the new call for its gets, and has never had to look at those accumulates, would then lose terms in silence. |

**Python** raises every error, so its own calls are never watched, but compiled code that it calls is. A flag for "the next call" would cost a second
trip through ctypes, and a signal between the two would leave it set. A wrapper in Python would let a signal swallow a status
(`attempts.py`). So the package asks the library once for an unwatched twin of each call, and uses that.

**Fortran** without `stat` could only stop. So it has the library repeat the call, in any thread, and its own loops, clock and parser of settings are gone.
With `stat` it is as C, since nothing says that anybody reads `stat`.

## What it costs

- A C or Fortran program that goes on after an error in a pool must add the call. Until then its pool fails, with a message that names it. Several of
  our own tests were such programs, besides those of the old rule.
- A rank that is short of memory for longer than `FERRY_TIMEOUT` used to leave its task to the others. It now fails the pool, unless it is unwatched.
- The other ranks hear of a mark only when they run out of tasks.
- A call that failed before `ferry_tasks_begin` is the program's business, as it is anywhere outside a pool.

Halcyon looks at every status, and is unwatched. A call that succeeds tests its status once, whether it is watched or not. In thousands of operations
a second, as median and range of five alternating runs of 3 s on an idle machine of 32 cores:

| Nodes × ranks | Before | After |
|---|--:|--:|
| 1 × 8 | 1,250 (1,211 to 1,259) | 1,279 (1,159 to 1,307) |
| 4 × 6 | 454 (410 to 490) | 452 (411 to 477) |

## How it is checked

- `tests/faults/task_errors.cpp` and `task_timeouts.cpp` have each kind of call, watched and not.
- In the simulator one rank in four is watched, and a pool in which a survivor was marked must not end well. Its first run took the refusals of a
  marked rank for "the task differs", since both are `FERRY_ERR_TASK`. The message tells them apart.
- In the independent check one pool in five is watched, and its tasks add wrong terms after a failed get.

## A review that tried to break it

It began from the header and the code, without this page. It found these:

- A marked rank's [wrong value outlived it](bugs/marked_rank_leaves_wrong_input.md) by a put, and reached a sum.
- A rank that had stopped could [be unwatched in the middle of a task](bugs/unwatched_amid_a_task.md).
- Python's [`lock()` and `unlock()` no longer sat out a pause](bugs/python_lock_in_a_task_raises_in_a_pause.md), and [a dropped request could mark its rank](bugs/python_abandon_marks_its_rank.md).
- A vector [took three to four times the memory of its list](bugs/task_vector_is_copied_twice.md).
- `ferry.h` said that every call of a task repeats a lack of memory. A new buffer and a pointer do not, and it now says which do.

These held, on real processes of a machine with four times as many running threads as cores:

| What was tried | Result |
|---|---|
| A watched C loop that looks at no status, on 2 to 4 nodes. Each task gets and adds 1 MiB, adds 1 MiB outside the outputs, makes two kinds of atomic, counts under a mutex by a put or an access, and adds a patch as a shape or as either of two vectors, at random | See the next four rows, of ten jobs each |
| Four pauses of 0.3 to 2.5 s, with `FERRY_TIMEOUT=300ms` and two threads a rank | Right sums. Every repeated put, accumulate, atomic, lock and access took effect once |
| One allocation fails, at a random place among a task's first 30 | The same |
| A node is killed, half of the time while paused | Right sums, and `FERRY_ERR_RANKS_FAILED` on every survivor |
| The same, and it had unmirrored input | `FERRY_ERR_LOST` on every survivor |
| 400 pools in a row, with all, some or no ranks unwatched, while two further threads of each rank fail and write at random | One status on all ranks, right sums whenever it was good, and no refused write |
| The guide's pool in C, and the examples, as they were at `6bee394d` | They run unchanged |
| Halcyon's instructions for 4,000 tasks on one rank, by callgrind | 897.9 million, against 899.4 at `6bee394d` |
| Its CPU time for an operation, on 2 × 2 ranks, in nine pairs of runs | Median 31.6 µs (27.0 to 33.5), against 29.5 (26.8 to 36.6). It was ahead in five pairs, so that is noise |

By reading, a shape and the list of its rows always get one description, and the hash covers every row's offset, length and stride.

**The tests that the new rule replaced** have the same faults, and demand as much. Two things were missing. No watched task sat behind a stopped rank,
which `TaskBehindAStoppedRank.SitsItOutIfItsRankIsWatched` now does. And the simulator took a mark for lost memory as a cause of `FERRY_ERR_TASK`,
though it must give `FERRY_ERR_LOST`.

## A death that nobody has heard of yet

`TaskWithLostInput.LeavesRightSumsIfItsRankThenDies` failed once in CI: the pool ended with `FERRY_ERR_LOST`, where the test wanted the survivors to finish it. The marked
rank had entered the meeting before it was killed, and the first round ended with its mark before any agent had heard of its death. Pausing the store across the kill
gave that outcome four times in four. No rule can avoid it, since a round cannot know that one who has arrived is dead, and it is an error and no wrong sum. So the test
was wrong, and so was the sentence in the model. The survivors now first take over a mutex of that rank, which shows that its death is known, and all that the test demands is the same.
