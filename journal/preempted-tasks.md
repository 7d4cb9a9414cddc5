# Whose fault an unfinished run is

**The problem.** A pool gave a task up once it had been begun three times in vain, since one that kills its ranks would otherwise kill
them all. It counted every unfinished run. On six machines with one task of 6 s, we warned the machine that ran it, three times in turn.
The job ended with `FERRY_ERR_TASK`, though three machines and all the data were left. Tasks of an hour on spot machines would meet that.

**The rule.** A run counts against its task unless the node of its rank has since been warned, has failed, or has a new agent.
So what counts is a rank that dies on a healthy node, and a task that is given back there.

Only the last of these was built. The others were weighed on paper.

| Option | Why, or why not |
|---|---|
| A higher limit, or one that the program sets | Any limit is reached by a long enough task, and a real killer takes that many ranks. |
| Ask how the rank died: by SIGTERM, say | A program may catch the warning and exit, or give its task back. A lost machine tells nothing, and under `mpirun` nobody sees the signal. |
| Judge each run once, when the task is next dealt out, and keep a count | Our first plan. But the launcher passes a warning on *before* it says so in the log, and Slurm signals the ranks directly. At the end of a pool the others deal the task out within milliseconds of the death. So the usual warning would have counted. |
| The same, after waiting a second for the news | Every crash of a rank would then delay the end of its pool. |
| **Keep who ran it, and judge them all anew each time** | 12 bytes for each cell: three runs, each a rank and which agent its node had. An excused run makes room for the next. Only a verdict waits for the news, for a lease but at most a second, and that pool is about to fail anyway. |

The latest runner also says whose a cell is, which [a newcomer](joining-a-pool.md) needs. A rank's own cell on a first-day node needs no
write for it, so a healthy pool of single-threaded ranks sends nothing more than it did.

**A trap on the way.** A rank that had given a task back three times used to stop by itself, and leave the verdict to the meeting. If its
machine were warned in between, the meeting would excuse the task, and take the stop for the program's wish to end early: `FERRY_OK`, with
tasks never begun. So such a rank now writes its verdict into the cell.

**What it cannot tell.** A task that takes its whole node down, say by exhausting the machine's memory, looks like a lost machine. It used to go on
until no node was left, and [now has limits of its own](bugs/task_that_kills_its_node.md), which the model does not cover. And a warning that reaches the log over a second after the rank's death counts, if two real deaths came before it.

**How it is checked.** `model/blame.pml` holds in 111,147 states, and fails without each of five safeguards. In the simulator,
`PoolStory.ATaskOutlivesFiveNodes` crashes five nodes under one task; its plant is `task_blamed_for_lost_node`. Random jobs hardly
ever aim three faults at one task. `tests/faults/pool_blame.cpp` warns four real machines in turn, crashes four nodes, lets each rank die
well before its node, and shows that a lost node among three real deaths saves nothing.
