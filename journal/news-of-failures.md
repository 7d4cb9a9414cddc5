# The news of failures is kept once

## The problem

Nine bugs had one cause, and three of them ended jobs that were built to survive. Who had been told of a failure was kept in six places:

| Place | It moved when |
|---|---|
| The agents' last outcome of each series, and their list of 4,096 groups | A round finished, whatever became of its warning |
| The library's count as of the last collective | Any round of any team finished |
| The library's owed reports | A call was refused after its round had warned |
| The saves' count for each team | A status was given |
| The entry point's test for a short start | The first entry point was passed |
| Python's `has_untold_failure` | A call carried on through a failure, on the ranks that were in that call |

So a group's `OK` used up an outsider's death for waits, a short start passed for told, and a flag that differed between ranks chose which collective they entered.

## The rule

1. **Only a status uses news up.** `FailureNews`, in each rank, has for each team the count of failures that its calls have reported. A round changes nothing there.
2. **A rank's record is only ever a vote.** Each rank brings its count to a round. The root warns if a member has failed since the lowest. What Python has passed over is a
   warning in the entry point's first round, and a flag in a save's. So ranks may differ, and newcomers need inherit nothing: some rank lived when a newcomer came, and that rank either votes or is news itself.
3. **A round speaks only of its team.** `Absentees` has the count of the last round that each rank belongs to. Python's own sharing of work reads only the whole job's, which all ranks agree on.
4. **A wait asks what the program was shown,** by a status that reached it, or by its asking `ferry_rank_failed`.

The agents' list, the owed reports and Python's flag are gone. The simulator's ranks vote through the same `Tally::set_reported` as the library's.

## Options that lost

- **Reporting a short start from the first collective,** like any death. That is simpler, but the first collective is an allocation, which the documented programs do not guard.
- **Letting `ferry.barrier` raise for whatever was passed over.** Programs of arrays and pools are promised to need no recovery code. This [won after all](bugs/array_call_hides_a_death_from_barrier.md).
- **Ending waits until an exception has shown the death.** A program that builds its ring from `failed_ranks()` after a pool would never get through a wait. So asking counts as being shown, and the package's own questions go through a twin that shows nothing.
- **Repeating every passed-over death at the next `ferry.admit`.** That was built first. `Entry.PythonShares` failed: a death that the entry point of `tasks(admit=)` meets itself, and whose rank is back, is not reported later. The program has asked for that replacement, so such a report is now due only while the rank is away. The next save is refused either way.
- **A count for every rank in every rank.** It needs no lock or heap, but grows with the square of the job. The maps have only failed members of groups.

A wrong guess: that a passed-over death should end waits until it is shown. If the rank is back, nothing can show it, and the wait would take a working newcomer for dead.

## The test of the kind

`tests/entry/mixed_programs.py` makes programs of about 17 steps: shares by rank, signals, reductions and saves of the job and of groups, pools (plain, left early, open to newcomers),
array calls or allocations, and entry points. Two ranks, or a rank and a node, die at a step's start or up to 10 ms into it. In two jobs of three they come back. The programs finish a dead
rank's work only when they are told. Saves must be whole, sums exact, no wait may hang, and all ranks must hear the same. CI runs 40 seeds in C and 24 in Python.

On the mended code, 500 further seeds in C and 280 in Python found nothing in the product. Two showed a mistake in the programs: a newcomer that joins a pool passes the entry point
by itself, so its status there is its own. One failed because the program was rebuilt under it. On the code before, the Python run had a wrong seed, and both runs were still going after twice their usual time.

## Costs

A round takes one uncontended lock more, and a call another. Neither was timed. The pages of the bugs have the costs in waiting.

## Attack

**Attack.** An independent test tried these on real processes, and they held:

- A crashed node's put in the socket of a stalled node, against a wait for that word, in 16 runs. The wait gave the value each time. After `ferry_rank_dead` alone such a put does still land; that call is no report.
- A waiter cut off from the log while its sender returned. Its node heard from the others. That is now `tests/stories/cut_off_waiter_calls_newcomer_dead.sh`.
- Every rank, and every node, replaced within one pool. Sums were exact, and groups' saves, the job's save and the entry point each told once.
- Ctrl-C on one rank in six collectives that reported a death. All ranks stayed in step, and the next save was refused. The others may hear of that death again.
- Reductions, array calls and groups' saves after a short start.

It found five things. Two are mended: [a group of newcomers saved half-done work](bugs/newcomers_group_saves_half_done_work.md), and
[a rank that never started ended a wait](bugs/short_start_ends_wait.md). Three are in `tests/open`. The first two of those are the price of right answers.

| Script | What was weighed |
|---|---|
| `groups_report_waits_for_paused_outsider.sh` | A limit on the wait lets the late write appear. Asking only the shards that the dead rank could write to needs the segments of all its groups, which a member does not know. A node that stood still could distrust its sockets, but that changes the path of every write. |
| `pools_entry_point_hides_death.sh` | The fourth of the options above, which [won after all](bugs/pools_entry_point_hides_death.md). The script is now a story. |
| `wait_for_dead_sender_outlasts_limit.sh`, [since mended](bugs/wait_for_dead_sender_outlasts_limit.md) | `FERRY_ERR_DEAD_RANK` at the limit may be false. With `FERRY_ERR_TIMEOUT`, a program that polls, as Python does, might never hear of the death. A newcomer could wait a lease before it works, which slows every return and is no help while the log is down. |

The generated programs' checker had stopped comparing what was told to ranks that die, and to their newcomers. It compares all ranks again.
