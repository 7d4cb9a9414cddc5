# Counters, and how they are read

A hang is when a user most needs to look inside, and when the job is least able to answer. The counters that show it must be on
before anybody knows that they are needed, so they may cost Halcyon at most 2%, and must not slow a get of 0.1 us.

## How an observer reaches them

| Option | For | Against |
|---|---|---|
| Ask the agent over a socket | Simple | A stopped agent cannot answer, and that is the case that matters |
| A named file in `/dev/shm` | Easy to find | It outlives a job that was killed, and under `mpirun` nobody tidies up |
| **Open the agent's memory file through `/proc/PID/fd`** | Needs nothing of the job, and leaves nothing | Same user, same machine, same version |

Only the last was built. The observer maps one node at a time, read-only, and lets go, so it never keeps a finished job's memory.
`ferry status` on 256 nodes took 0.35 s of CPU (and 2.3 s of wall time, on 32 cores at a load of about 140).

For other machines, launchers could publish to etcd all the time, listen on a port, or answer a question put in etcd. The first
fills the history of the store that failover depends on, with nobody looking. The second opens a port in every job. We chose the
third, and `top` stops after 64 MiB of answers.

## What a rank records

- **Counts** are kept by each thread in a place of its own, so they need no locked instruction.
- **Latencies and addresses** are sampled. A fixed rate cannot suit both ten million gets a second and ten fences, so the gap
  adapts to give about one sample in 0.5 ms, up to 512 calls on average, and each sample is weighted by its gap.
- **A wait** is written just before the thread sleeps. It points to the op, from which the observer reads the verb or a
  collective's team. So the agent's collectives needed no change to show who has not entered.

## What it costs

Measured against the commit before the counters, on a virtual machine with 32 cores and a load of 150 to 500 from other work. It
has no hardware counters, so instructions were counted by Callgrind, which sees only user mode.

An 8-byte get of mirrored memory on the same node. The time is the thread's CPU time in the best batch of 10,000, from 8
alternating runs of 300 batches:

| | Instructions | Best time |
|---|---|---|
| Before | 715 | 73.0 ns |
| First version | 774 | 78.9 ns |
| Now | 691 | 75.0 ns |

We had guessed that the first version would cost about 1 ns. It cost 5 (its own runs of the old code gave 73.9 ns), and it
made `get` too large for the compiler to inline. Now it is inlined by force, and Callgrind charges about 18 instructions a get to the counters'
own files. The total is below where it began only because a contiguous transfer's bounds check was moved inline too, which could
have been done without counters. The best time is still 2 ns longer. The machine moved the runs' medians between 79 and 145 ns,
so that figure is weak.

Halcyon, with 4 nodes of 4 ranks and 65,536 tasks, in 6 alternating pairs of runs:

| | User and kernel CPU, median | Range |
|---|---|---|
| Before | 17.5 s | 14.3 to 21.4 s |
| Now | 16.5 s | 16.1 to 18.8 s |

**That is too noisy to resolve 2%,** and is no evidence of a gain. A profile bounds the cost instead. Of 191,922 samples of the
whole job (`perf record -e cpu-clock`, 131,072 tasks), the counters' own functions had 0.10%. Adding all of every function into
which they are inlined, and every reading of the clock for whatever purpose, gives 1.0%. A profile does not show what the counters
push out of the processor's caches; a thread's counters take about 10 KiB.
