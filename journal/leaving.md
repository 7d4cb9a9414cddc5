# Warnings, and machines that leave

## The problem

Jobs on preemptible queues and spot instances get a warning, and ferry threw it away. SIGUSR1 killed the launcher. SIGTERM ended the
agents at once, so a program could not save. Two neighbours that were warned together took both copies of a shard with them,
and the survivors got `FERRY_ERR_LOST`. Under Slurm, `ferry status` saw one machine, and `ferry drain` refused for that reason.

## What a warning does

The launcher passes it on, and marks its nodes as vacating, which is all that `ferry drain` does. It exits once the view shows
that they hold nothing. Ranks that do not catch the signal die, and a pool runs their tasks again as after any crash. So the
agents gained one rule: a node that is leaving, holds nothing and falls silent is expelled after a lease.

We did not make the library catch the signal and finish its task first. That would save one task a rank, and would take a signal
from programs that have their own use for it.

A second SIGTERM ends only its own machine in a job with `--survive`. A cloud's warning is followed by the shutdown's SIGTERM, and
that must not end the others. Two within 50 ms count as one, because `timeout` sends two.

## Keeping etcd alive when Slurm signals every process

Agents start with the signal ignored. That is not enough for etcd, which installs a handler of its own.

| Option | |
|---|---|
| Start it again with its data | Safe, but when a whole job is warned all members stop together, and the log is down just when the program wants to save. Sealed gets stop within a lease of that. Not built. |
| Trace it, and drop the signal | Every thread must be traced, and Go signals its own threads all the time. Not built. |
| **A seccomp filter that turns `sigaction(SIGTERM)` into nothing** | Six instructions. Where seccomp is missing, the member ends as before. |

## The log

| Option | |
|---|---|
| Only take leaving members out of etcd | Does nothing for the embedded store, or once the last member is warned. |
| Replace them, through etcd's learners | Keeps the job's tolerance for crashes, but does nothing for the embedded store either. Every machine would need a place in the certificate, and clients a changing list of members. Not built. |
| **Move the log to a launcher** | Every launcher has the whole log already, to serve its agents. So one event can say "the rest is at machine 5", whatever the store. |

We do the first while three members stay, and the third otherwise: two members need both their machines, and a launcher needs only
one. The price is that a job whose members have left one by one ends up depending on one machine. Replacing members would mend that,
and [has since been built](bugs/leaving_costs_etcd.md).

The event that moves the log is the last that counts in the old store, so all change over at the same place, and no election is
needed. Each machine that stays proposes itself, and the first wins. The old keeper stays until all have announced themselves in the new store.

A member goes only after every leaving node is empty, and gives up the leadership first. A move stops its shard until the log
answers, and an election takes over a second.
It also first asks whether three others answer, since [the view may not know](reviews.md#the-meeting-the-log-and-leaving-afresh).

## Seeing the whole job

Observers used to put a question into etcd, and launchers their answers. That needed an etcd of the user's own, stopped after
64 MiB, and would not have outlived a move of the log. Now they ask each launcher over TCP, and the old way is gone. It costs a port.

## Measured

Launchers on one machine of 32 cores that was busy with other work, under Halcyon with `--compute-us 500`. One run each; all verified, with no failover.

| Machines × ranks, MiB a rank | Warned together | Load average | The last had left after | Longest stall |
|---|---|--:|--:|--:|
| 16 × 2, 16 | 4, with two members of etcd | 27 | 1.8 s | 0.43 s |
| 8 × 4, 128 | 2, both members | 94 | 7.6 s | 0.56 s |
| 16 × 2, 128 | 4, with two members | 34 to 76 | 21 s | 0.93 s |
| 16 × 4, 128 | 4, with two members | 47 | 11.6 s | 0.92 s |
| The same | | 66 to 77 | 31 s | 2.4 s |

In the last three, fences took 0.4 to 1.0 s at the 99th percentile, and in the last two the moves ended only after the work had. A move sends one window
a round trip, behind the program's own traffic, so a job that fills its cores or links leaves slowly. Nothing hurries it yet.
With a window of 16 MiB in place of 4, one run of 16 × 2 left after 14 s and not 21, but stalled for 1.2 s and not 0.9. We kept 4.

## Wrong guesses

- That signalling each node's process group reaches the ranks. One under `timeout` or `setsid` is in another, and its agent then waited
  for it for ever. Three tests of leases showed that. The launcher now also finds ranks by their environment.
- That Slurm ends a job once it has marked the batch host as down. Slurm 22.05 with `--no-kill` leaves it running.
- That a script could probe `srun`'s own port to learn whether the batch host lives. `srun` prints an error for each such call.

## On real machines

Sixteen machines of 8 cores ran Halcyon with 128 MiB a rank, and four neighbours were warned together. The first time they had not finished leaving
when they were destroyed 29 s later: there were 18 failovers, and a survivor stalled for 5.2 s. We suspected that nothing slowed the job down, and that
writes waited behind chunks. [Traces](hot-logs.md#how-we-found-it) showed two other things.

- **One node got 3.7 times its share of the copies.** A shard whose first and second choices of mirror were both leaving took the next fit node, and that
  was the same one for all: the one behind the row that left. Such a choice is now drawn by lot.
- **That node's lane spent 19 of 27 s taking pages,** 5 ms for each huge page, since the host had to find them. A copy now takes 16 MiB at a time, on four threads.

| One run each; all verified, with no failover | The last had left after, s | A lane's time taking pages, s | Longest stall, s | Operations/s a machine |
|---|--:|--:|--:|--:|
| With replies giving way to logs | 29.6, when the job ended | 3.9 to 19.1 | 3.2 | 2,430 |
| And by lot, on another cluster | 12.1 | 5.2 to 7.2 | 1.27 | 4,920 |
| And on four threads | 16.6 | 1.2 to 3.9 | 1.36 | 5,550 |

In the last run 122 of 128 copies were made within 11 s, and six took until 16. We do not know why; they went between the same two machines.
The stalls that remain are writes that share a connection with several copies, each of which may have 4 MiB under way.

**The goal is met** in the run that had it all: the four had left after 14 s and were destroyed after 30, while the job went on. It verified, with no failover,
and the longest stall was 1.14 s.
