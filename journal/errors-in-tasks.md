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

The mark is written nowhere. If its rank dies first, every term that it had added came before the failure, its task is still in its cell, and whatever
it had kept has died with it. So the others finish with right sums. The old flag for missed input, its put and its fence are gone.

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
