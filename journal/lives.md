# A number is not a life

**The problem.** Most of ferry is older than ranks and machines that come back, and keeps its state by their numbers. Five bugs had that one cause: a successor
got its predecessor's [socket](bugs/newcomer_gets_predecessors_socket.md), [drain](bugs/replacement_inherits_drain.md) or
[count of crashes](bugs/node_deaths_use_up_restarts.md), a predecessor [spoke for its successor](bugs/replaced_launcher_ends_job.md), and a number came back
[without its memory](bugs/rank_with_lost_memory_comes_back.md).

**The rule.** Whatever is asked, answered, recorded or ordered names the life that it belongs to, and is void for any other. There are three kinds of life:
a launcher's *term*, an agent's *incarnation*, and a rank's *incarnation*, which its node counts as the *reuses* of its seat.

## What a return does to each piece of state

This is from a search for tables by number, and from reading. Rows in bold were wrong.

| State | By | At a return |
|---|---|---|
| Events of agents; `expel`, `miss`, `agent_exited`, `node_gone` | Node | They name incarnations |
| Announcements, joins, `Roster` | Machine | They name terms |
| **`abort`** | Machine | It names its term |
| **`vacate`, `reoccupy`, `NodeInfo::vacancies`** | Node | They end with the term; `leaving` with the agent |
| `too_large`, `may_regain_room`, `dealt`, zone, endpoint | Node | A join sets them anew |
| `done` | Node | An admission clears it, and `node_done` names the count of newcomers |
| `deserted`, `OrphanDetector`, the agents' tethers | Node | Only without a launcher, where nothing returns |
| **A lost mirrored shard** | Rank | It stays lost, so the rank is not admitted |
| An unmirrored shard | Rank | A new epoch with each agent that has ranks |
| `Liveness`, `PathMonitor`, `Links`, `Datagrams`, absences, orders to give up | Node | Each holds the incarnation. A lease that was granted still binds, on purpose |
| `Canvass::given_up_` | Node | A join clears it |
| Filters of writes; serials of collectives | Node | A new agent numbers above the old |
| `ExitWatch` | Node | Its verdict names the incarnation. Its pause after a failed dial does not, so a new agent may go unwatched for `FERRY_EXPEL` |
| Estimates of speed: `Laggard`, `Dealing`, `Crowding`, `SealedGets`, `TypicalWait` | Node | They name no life. They choose only between safe ways |
| `Moves`, `Failover`, `Stragglers` | Shard | They name epochs |
| A seat: holds, ops, strays, extra buffers, the mark | Local rank | `Seats::clear`, once every lane has done with the last process |
| **A dial for a rank** | Rank | It names the seat's reuses |
| A lane's connection from a rank | Rank | The later dial replaces it |
| **`RankStarts`**; those that have quit | Rank | They are the agent's |
| `Outcome` | Rank | The last process that was in the job, with its agent's incarnation |
| A pool's cells and marks | Rank | A newcomer inherits them, on purpose |
| **A task's runners** | Rank | Each names its agent, and the view says which agents [were warned](bugs/task_that_kills_its_node.md) |
| **The slots of groups' segments** | Rank | A newcomer may have [two in one](bugs/groups_share_a_dead_ranks_slot.md) |
| **The entry point's record** | Rank | It [stays in its part](bugs/admit_on_full_nodes_ends_job.md), whoever writes it |
| **Groups' segments** | Rank | [The job keeps them](bugs/group_segment_outlives_its_members.md) while no member lives |

## Heirs: when no admitted rank is left

A job [ended when no admitted rank was left](bugs/last_admitted_rank_takes_memory_along.md), though its memory was whole. Two things had been one:
that nobody can carry the program on, and that nobody wants the memory. `View::has_no_rank_left` is now the first, and `over` the second.

An agent without ranks says in the log whether it expects a newcomer, before it says that it is done. It has that from its launcher, which reports a rank's
process as gone only once it has decided against another. So there is no timer, and ranks that die together are covered. If any rank has finalised, nobody is waited for.
An heir is never admitted: it stays failed, no round counts it, and the exit status ignores it. So the collectives know nothing of heirs.

| Option | Why it lost |
|---|---|
| Let newcomers go on from the last entry point | The memory holds a part of the step that followed, and nobody is left who knows which. Running it again adds terms twice |
| Fail an heir's `ferry_admit` | A program that ignores statuses would read the half-done sums, and print them as its result |
| Let heirs call `ferry_save` | Half a step would replace a whole save, and pass for one at the next start |
| Only newcomers that wait already | It needs no word of the launchers, but two deaths within a program's start-up time would still lose the memory |
| Write the record only while a rank is missing, as before | Heirs of ranks that die together would get the first step's state, and segments long freed |
| Write it at every free and seal too | Not needed: a freed segment gives an error, and an heir reads all as unsealed. Only partial sums hide fenced bytes |
| Keep the agents running | Nobody could read them, and the job would never end |

## An independent test of heirs, pools and groups

**Attack.** It ended all ranks in 21 ways: by signals, by exits and with their nodes, beside a paused node, on one machine and on three, in C and in a Python pool. Heirs
exited with 0, finalised, died, or killed their nodes. No job with killed ranks exited with 0. But an heir that waits for the others [kept its job for good](bugs/waiting_heir_keeps_job.md),
and [by now](bugs/short_give_up_takes_memory.md) so does one that hangs before `ferry_init`. Without heirs such jobs ended at once. A limit was not built, since it would cut off an heir that is copying.

Two accidental crashes under one task fail a sound pool on three nodes, which is the recorded cost, and not on four or six. Groups' segments were tried only by repeating their stories.
