# When to spin

> The last policy here was [replaced](full-nodes.md) by one that also suits a rank on every core, and that by
> [today's](polling-by-measure.md).

**Problem.** A wake-up costs more than moving a block: a loopback round trip between sleeping threads takes 65 to 104 µs,
depending on the machine. But runtimes that spin collapse when ranks outnumber cores (at 16×16 ARMCI-MPI gives an eighth
of its rate), and an idle agent must sleep.

Three policies were run on a quiet 32-core EPYC, Halcyon with Zipf, in thousands of operations/s (CPU per operation):

| Policy | 4×4 | 16×16 |
|---|---|---|
| Never spin (`FERRY_SPIN=0`; one run) | 174 (84 µs) | 170 (127 µs) |
| Spin with `sched_yield`; when a yield takes long, give up for a growing time | 206, 205, 213 (93 µs) | 180, 178, 170 (125 µs) |

and in a later run, before and after lending:

| Policy, at 4×4 | Copying | Lending |
|---|---|---|
| Give up when displaced | 197, 215, 202 (95 µs) | 228, 233, 229 (84 µs) |
| **Poll on when displaced, if the job has a core for each thread and the machine is not overloaded** | 212, 230, 237 (136 µs) | 254, 254, 258 (124 µs) |

**A wrong guess.** We took a slow yield to mean that the machine is full. A profile of 4×4 showed 41% of the cores idle all
the same: the kernel puts a woken thread on its waker's core, the two displace each other, both go to sleep, and so they
stay together. Staying runnable makes the balancer part them.

**What it costs.** 11% more operations for 47% more CPU, on cores that the job was given and would otherwise leave idle.
Where threads outnumber cores, as at 16×16 or with one rank on every core, the last policy is the same as the second.
A lane polls only while its work arrives at intervals well under `FERRY_SPIN`, so a trickle is served from sleep.
