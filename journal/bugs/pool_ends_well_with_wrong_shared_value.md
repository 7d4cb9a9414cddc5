# A pool vouched for a wrong sum, after a rank had shared a bad value and died

**How it showed.** It was a listed limit, which an independent test of pools reproduced: a task passed over a failed get, kept the result
for its neighbours by a pointer or in a file, and was killed. The sum was 0 for 50.

**Cause.** [A mark](../errors-in-tasks.md) was in private memory until the rank's [next write](marked_rank_leaves_wrong_input.md).

**Fix.** The failing call records the mark in the ledger before it returns, or else in the event log, which needs no heap and no room.
If it can do neither, it [waits](#ending-the-rank-only-once-it-is-lost), and in the end [the rank ends](#the-rank-that-is-not-heard). At first the agent reported the mark with the rank's death instead of to the log.

**What lost.** The ledger alone: the likeliest errors are a lack of heap and a silent node, and just then the record may fail too.
At first the call returned its error all the same. That left one case: the rank cannot reach the ledger, shares its value by a file with another node, and its whole node is then lost.

**Test.** `tests/stories/pool_ends_well_with_wrong_shared_value.sh`, and `FailsItsPoolThoughItsRankThenDies` in
`tests/faults/task_errors.cpp`, with and without heap.

**Cost.** A watched C rank that exits at an error now fails a pool that the others could have finished. Such a program looks at statuses,
and should call `ferry_tasks_unwatch`. Fortran's calls without `stat` stop the program, so they no longer mark. A rank's first failure takes
one more round trip.

**Attack.** An independent test failed a call while the counter's agent was paused, and then killed the rank, or its node. It also let a
rank exit at an error, watched and unwatched. Each pool ended as documented, and no mark reached the next two. A call that fails at once
takes one timeout if the counter is paused. The case that is left looks to the survivors just like a plain crash of the node, so no rule of
theirs can mend it.

## The rank that is not heard

`stories.unheard_rank_leaves_wrong_file` shows it: the rank's agent is stopped, its get times out, and its node is killed once the file is written.

**A first attempt.** A failed call ended its process whenever the ledger had not taken the mark, as one of [an expelled rank](lost_node_leaves_wrong_file.md) does. The script then passed.
But `stories.task_get_outlasts_timeout` failed: a mere pause of the other of two nodes ended a healthy rank, which would have looked at its status. Without `--survive` that ends the job and its memory. It was dropped.

**Every rule breaks something.** Take a rank whose node is cut off from all others and from the log, but not from a shared disk. When its call's timeout is over, it cannot tell whether the cut will heal. It has three choices:

| The call | Breaks |
|---|---|
| Goes on waiting | An operation to an unreachable target fails within its timeout |
| Ends the process | A cut that is shorter than `FERRY_EXPEL` fails no rank |
| Returns its error | Nothing, unless the program passes over that and shares what it makes of it outside ferry |

After the third, the survivors have seen exactly what they see of a node that crashed during the call, and that must not fail their pool.
With no `FERRY_TIMEOUT` set, a task's call repeats itself for `FERRY_GIVE_UP` first.

**A second attempt** held the error back until the ledger had the mark, for up to `FERRY_GIVE_UP`, and only then ended the rank. That is the first row. It took a new excuse in the independent check,
and changes to four tests, since on two nodes any pause silences the counter. It was undone.

**Fix.** A wrong sum is the worst of the three, and a deadline is a promise. So the rank ends, and what is left to choose is how seldom. The first attempt ended it whenever the *counter* was silent.
But the mark need only outlive the node, and the event log does that too. If the ledger has not answered within 50 ms, the rank leaves a `MarkNote` for its agent, which appends it as `rank_notes`.
The call returns as soon as either has the mark. The view keeps a process's last note when it fails, and a survey counts those that name its pool. `ferry_tasks_unwatch` takes a note back with a later one.

| What is silent | First attempt | Second | Now |
|---|---|---|---|
| A holder of the counter, such as the other of two nodes | The rank ends | The error is late by the whole pause | The error is late by 50 ms and an append |
| The event log | The error, in time | The same | The same |
| Nothing, but the rank has no heap | The rank ends | It may end | The error, by the log |
| Both: the node is cut off, or its agent is stopped | The rank ends | Late, and then it ends | The rank ends |

The rank tries for what is left of the call's deadline, and for 2 s at least: a call that has timed out has nothing left, and even a healthy node needs a moment.
The mark in the event of a rank's death is gone. So a rank that ends unheard no longer fails its pool. It has shared nothing, and the others run its task again.

| Option that lost | Why |
|---|---|
| The log alone | An outage of the store would end ranks whose counter answers. And a loss that a thousand ranks meet would be a thousand events |
| Recording a mark just before the deadline, and erasing it if the call succeeds | A crash during the call would fail a sound pool, and a node that is cut off is silent from the start |
| Failing a pool whenever a node was silent for a timeout before it was lost | So is every machine that loses power |

**Cost.** A cut or a stopped agent that outlasts `FERRY_TIMEOUT` ends a watched rank in which a call times out. With default settings that is only a call of a thread without a task.
A program that looks at its statuses avoids it with `ferry_tasks_unwatch`.

**Tests.** The four tests are as they were. `AMarkedRankThatCannotReachItsPool.FailsItThoughItsNodeThenDiesButNotTheNext` has only the log hear of a mark, and `IsForgivenByTheEventLogTooIfItIsUnwatched` takes one back.

## A second reader of that fix

**The log keeps the mark.** On seven machines a rank's mark reached only the log, and its node was killed. The pool failed on every rank, and the next pool did not, when:
a member of the job's etcd was then killed; the keeper of a log in the folder was; three machines were warned away; or the node came back, and its newcomer joined the pool.
Each ran once, and ended well with a library that ignores the log's marks. Groups have no pools.

**No test had needed the log.** `FailsItThoughItsNodeThenDiesButNotTheNext` passes with that library too: the record already lies in the paused counter's socket, and is applied on waking. So did my own first scenes.
`FailsItByTheEventLogAlone` puts 32 MiB ahead of the record, and fails with that library.

**The cost is more than one rank.** If all nodes are cut off or all agents stopped, every watched rank whose call times out ends, and the job's memory with them (`short_pause_ends_watched_job`). The release gave errors there, and kept the memory.
That breaks the promise that a short pause costs only time. Even one such rank gives a job under `--survive` the status 1, though its sums are right, and it is not started again.

| Not built | Why |
|---|---|
| Hold the error back, but only while both are silent | The call outlasts its timeout, as in the second attempt, though far more seldom. It would keep the memory |
| End the rank by `SIGKILL` | The job would exit with 0, and a rank with entry points would come back. A job without them would still be lost |

**The independent check** had no excuse for such an end, and called it a needless failure. That can happen even in its short runs: their timeout is 2 s, their cuts last up to 4.8 s, and the load's threads run on in watched pools.

A newcomer reads its predecessor's mark only from the ledger. So it may run tasks of a pool that is bound to fail, and its own mark may replace a loss in the log. The pool fails either way.

Commit `3ce53e67` would let the check excuse a rank that ends unheard while its own node is silent. It is not merged, since the check may excuse no more than it did. Without it `check.machines` can blame such a rank, if a cut meets a watched pool.

## Ending the rank only once it is lost

**The mistake.** We had ranked a late error above an ended rank, since a deadline is a promise. But a process that ends gives no error in time either. Both break that promise, and only the end also loses memory.

**Fix.** The call holds its error back, and says so, until the ledger or the log has the mark. It is the first of the options that were not built. The rank ends only where it would have been lost anyway:

| It ends when | Why then |
|---|---|
| Its node is expelled, or its agent dies | Its task has been given away |
| It has waited as long as a collective would | A rank that is cut off for good never hears of its expulsion |
| Its own agent has been silent for `FERRY_EXPEL` | That agent cannot hear of the expulsion |

The last row was not planned. Without it `stories.unheard_rank_leaves_wrong_file` ran into its limit of 140 s: the launcher knew of the expulsion, but tells no rank. That story is unchanged, and takes 77 s for 62.

**Why not in time.** A machine that is cut off, returns an error, writes to a shared disk and loses power looks to the survivors just like one that lost power at the cut. They must fail the pool of the first and finish that of the second.
So the error cannot be returned, and the choice is only between late and never.

| Not built | Why |
|---|---|
| The launcher appends the mark for a stopped agent | The error would be in time, but only for that fault. A cut silences the launcher too, and MPI has none |
| The launcher tells the ranks of a stopped agent that they are expelled | It would replace the last row, and save a job whose agents alone are all stopped for longer. It changes what every such rank sees in any call, and was not tried |
| Holding for `FERRY_EXPEL` in every case | A blackout expels nobody, and may last longer |

**What is left.** The error is late by the whole pause: `open.unheard_call_outlasts_timeout`. The independent check has no excuse for that, as it had none for the end. If all agents, and not their ranks, are stopped for longer than `FERRY_EXPEL`, the job is still lost.

**`check.machines` could meet that.** Its seed 2 has watched pools in rounds 15, 19 and 21. Its `expel_by_cut` struck in rounds 15 to 28 of eight jobs, and three times just as a pool began, though never a watched one. Aimed at a watched pool, that cut broke `deadline` in both of two jobs, and not in one job of the code before: ranks that are about to be expelled may end, but not linger. An aimed cut of 4.8 s also broke `lock-timeout`. Seed 1 has such a cut in round 5, far from its first watched pool in round 15.

**So a program that sets `FERRY_TIMEOUT` keeps the end.** It has asked for deadlines, as the check's jobs do. The other ways out were to excuse the late error in the check, to leave a check that fails by chance, or to lose jobs under the defaults again.
Under the defaults the rank waits. Each mode has its open script: `open.short_pause_ends_watched_job` and `open.unheard_call_outlasts_timeout`. **That is a choice between two broken promises, and no fix.**
We first drew the line at `FERRY_TIMEOUT` without `FERRY_GIVE_UP`, in the belief that the check sets only the first. [It sets both](../eviction-histories.md#found).

**A second reader disagrees, and would always wait.** On this code a blackout aimed at a watched pool ended all four ranks of a job of the check, and broke `progress` six times. With the wait, it broke only deadlines.
The reader also found that the two stories below had been moved to the settings that pass. Their earlier form is now `open.give_up_spares_no_watched_job`.
We kept the end since the wait fails `stories.sealed_get_in_task_never_gives_up` in every run. Not tried: the ranks of one node wait while all others end, which would keep the memory and make only that node late.

**Tests.** `stories.pause_spares_watched_job` and `stories.blackout_spares_watched_job`, whose gets are made without a task, since a task's would keep trying. Both demand that every rank lives, that the pool fails, and that the fenced words are there. Both fail on the code before.

## A paused agent is no cut

With `FERRY_TIMEOUT` set, a rank ended for two different reasons: its agent could reach nobody, or its agent did not run. The rank can tell those apart, by the agent's heartbeat.
And what had ruled out waiting was only ever a cut: `stories.sealed_get_in_task_never_gives_up`, and the check's `expel_by_cut`. A rank that is cut off may never hear of its expulsion. One whose agent is stopped knows it after `FERRY_EXPEL`.

**Fix.** A try during which the rank's own agent stood still for a second ends no rank. The rank goes on until the agent has run again for 10 s, or is bound to be expelled.
Its error is then late, as under the defaults. Before, there was no error at all, and no rank. The heartbeat is now the conductor's, so that the simulator's agents have one too.

| Tried, or weighed | Result |
|---|---|
| This | `short_pause_ends_watched_job` and `give_up_spares_no_watched_job` pass unchanged, 20 runs of 20 each under load. `long --watched-pools` had no violation in two jobs: six pauses of an agent and an expelling cut (1,123,256 calls), and ten drawn faults (312,525) |
| The error in time, and the mark with the rank's next write | Built. A blackout then spares the job, but `stories.unheard_rank_leaves_wrong_file` gives the wrong sum: a file needs no call. Taken back |
| Counting only the 2 s for which the agent runs | An agent that wakes on a loaded machine may need longer, and its ranks have missed their deadline anyway |
| The ranks of one node wait through a cut | A cut of that node alone would break the check's `deadline`, now and then |
| Keeping the memory for heirs | Only a program with entry points has heirs, and they cannot carry on |

**What is left.** A cut still ends such a rank, and a blackout the job: `open.blackout_ends_watched_job`, which is `stories.blackout_spares_watched_job` with the two settings.
A pause of an agent can make an error late under any setting, and the check has no excuse for that. Its longest such pause is 4.8 s in a job whose calls may take 5 s.
