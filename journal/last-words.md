# A failed call of a rank that nobody hears

**The problem.** A watched pool [must fail if a call has failed](errors-in-tasks.md), even if that rank then dies, since a wrong value may have left by a file.
A rank that is cut off can tell nobody. b208ffd2 ended such a rank on one of three timers, and so [a cut of all nodes ended the job](bugs/blackout_ends_watched_job.md).

## No rule has all four

1. The error comes in time.
2. A cut that heals ends no rank.
3. The sums are right, or the end says that they are not, whatever the program makes of the error.
4. A machine's loss of power fails no pool.

A rank cannot tell a cut that will heal from one that will not, so by 1 and 2 its call returns in both. Take two histories. In A the machine is cut off, the call fails,
the task writes a wrong file, and the power goes. In B the power goes at the instant of the cut. The survivors get the same messages in both. By 3 they must fail the pool in A, and by 4 they must not in B.

So one wish goes. b208ffd2 gave up 2, which is the worst: a rank that ends gives no error either, and only that choice loses memory.

## The rule

**No timer ends a rank.** It ends only when its agent has died, or its agent or launcher has read of its expulsion. The launcher says so in the node's memory, since a stopped agent cannot.

| Settings | What goes | |
|---|---|---|
| `FERRY_TIMEOUT` without `FERRY_GIVE_UP` | 4 | The call leaves a note in the node's memory, and returns. The pool ends well only with the last word of each process that has pledged one |
| Any other | 1 | The call holds its error until the ledger or the log has the mark. That is `open.unheard_call_outlasts_timeout` |

The first is the setting under which a task's calls already fail in time. Under the defaults the same rule would fail every plain C pool that loses a machine.

**A pledge** is the process's incarnation, in the ledger. A rank returns an unheard error only once that is on two nodes. **A last word** comes in one of three ways:

- The rank attends the last meeting, with its mark or without.
- It dies, and its note is a part of the event `rank_failed`.
- Its node is lost. The launcher sets `is_given_up`, reads the notes, and appends them. A rank writes its note, and then reads that flag. So either the launcher has the note, or the rank ends without returning.

**Proof of 3.** A wrong value needs a call that returned an error. Then the mark is in the ledger or the log, or else the pledge is on record and the note was written before any last word was read.
So the process's last word has the mark, or there is none. Both fail the pool. A last word that comes after a successor's admission is void, so the newcomer and the meeting judge alike.

## Options

These were weighed on paper, except the first.

| Option | Why it lost |
|---|---|
| Take any lost node for a mark | Somebody else tried it in a dozen lines. It mends the blackout, but the plain crash of a node then fails a sound pool |
| Record that a rank is *un*watched | Python and Fortran would each have to say so before their first instruction, and ranks with other settings too. With pledges, silence means "holds its errors", which is safe |
| Pledge only at the first task | A call before that, or of a rank that never asks, would be late. The price of pledging at the beginning is a window of one round trip before `ferry_tasks_unwatch`, in which a loss of power fails the pool |
| Pledge in the event log | 4,096 events for each pool |
| Keep the pledge in the mark's word | One thread's late pledge could replace another's mark |
| Let the launcher read the notes once the ranks have all exited | They may compute for hours, and the meeting would have to wait |
| Give `FERRY_ERR_EXPELLED` in time too | The last word may have been read by then |
| Let the launcher set `expelled` | It changes every call of such a rank, and only this one needs it |
| Errors in time whenever `FERRY_TIMEOUT` is set | Nobody could then choose a timeout and still outlive a loss of power |

## What it costs

- With only `FERRY_TIMEOUT` set, each C rank makes one more atomic on the ledger for each pool, and a second if it is unwatched. A call that succeeds reads one more flag. Neither was measured.
- A meeting waits 5 s for last words before it fails its pool, since a neighbour may report an agent's death before its launcher does.
- A held call waits for ever on a machine that stays cut off, or under MPI beside an agent that stays stopped.
- The first watched call of compiled code in a Python pool is late if nobody hears it, since no pledge has come before it.

## The independent check

Its jobs set both limits, so they hold their errors, and it has no excuse for a late one. Cuts and paused agents met watched pools only by chance, and then broke `deadline` or ended ranks.
They now take turns (`check/client/watch_permit.h`): such a fault waits for an open watched pool, and a pool that begins during it is unwatched, with its load and all rules in force.
Crashes and pauses of whole nodes still meet watched pools, except in jobs that keep their own log, where no fault does. Somebody else judged that this avoids the failure, and is not as strict as before. `--watched-pools` takes no turns, and can show the late error.

| Option that lost | Why |
|---|---|
| Excuse the late error, or the vanished machine with only `FERRY_TIMEOUT` set | The check may excuse no more than it did |
| Rest the load in those pools | The rule on takeovers judges no fault in which the load rests |

## Tests that had become weaker

An independent test judged five of the changed tests to be weaker without need. Four are strict again, and none of those has caught the product.

| What it found | Now |
|---|---|
| No blackout ran under the default settings | `stories.blackout_spares_job_by_default` has the steps and settings of b208ffd2's story |
| `sealed_get_in_task_never_gives_up` took the notice "ferry gave up" for the get's return | It heals the cut after that notice, and demands `FERRY_ERR_UNREACHABLE`. The pool stays watched, since only then does the get repeat itself |
| The check excused `FERRY_ERR_TASK` by deaths in tasks that were later finished | Those no longer count towards sparing the last rank or node |
| The simulator took one crash of a node with two ranks for two deaths | Ranks that end by one event are one death, also among a task's three attempts |
| The turns keep cuts, paused agents and outages from watched pools under every rule, though only `deadline` needs that | A known issue. A run of `--watched-pools` that must break only `deadline` was not tried: its faults land by timing, so it could fail by chance |
