# The new engine and the mended verdict on 16 machines

## The questions

The rig has no delay, its links cost no processor time, and its machines share 32 cores. So only real machines can say:

1. Does the crew of threads, or anything else that gained on loopback, cost rate on real links? Is the default without `--prefetch` still a quarter slower?
2. With 256 nodes on 16 machines, does a silent machine still get healthy nodes failed over or expelled, and how long is the stall?
3. During a repair, do the last copies wait for a link, for a thread or for cold pages?
4. Does a job finish when each of 8 machines is replaced twice, and with how much of its work?

Sixteen machines of 8 cores are the fewest that hold 256 nodes of 16 ranks, and the figures of `6bee394d` are from that shape. The last question needs only 8 smaller ones.

## The machines

They were virtual, 2 ms apart. With no protocol they sent 370 to 403 MB/s on average, and the slowest 187 to 271. Their traffic passes a tunnel that uses their cores, behind a queue of
2,000 packets. **Their hosts took up to 3.5 of a machine's 8 cores away,** and not from the same machines in each run. Each figure is one run, and every run that ended was verified.
`bench/scale/summary` prints them from `bench/scale/results/machines/trials/crew-*`.

"New" is `0d497db6`, with the crew and the mended verdict. "Trial" adds unfinished forms of the growing cache, of the passing on of links' speeds, and of pools that run ahead.

## Healthy, with one node a machine

| Operations/s a machine (share of the links) | `6bee394d` | New | Trial |
|---|--:|--:|--:|
| `--prefetch 15` | 8,950 (76%) | 9,100 (77%) | 8,250 (70%) |
| The same, `--run-ahead 64` | | | 8,900 (70%) |
| Without `--prefetch` | 6,580 (61%) | 6,720 (56%) | 7,020 (59%) |
| `--prefetch 15 --full-precision` | 3,050 (62%) | 3,170 (55%) | 2,740 (49%) |

So the crew costs nothing here, and nothing gains. The agent takes half a core, and a machine 2.3 of its 8. The cache hit 57% with and without growth, in runs of 12 s.
The 99th percentile of a fence is 0.1 s, and 0.7 s with full precision: the ranks wait for the slowest machine's link. Only dealing shards by speed can change that.

## A machine falls silent

| Shape | Version | Most cores taken from one machine | Longest stall, s | Failovers | Healthy nodes expelled |
|---|---|--:|--:|--:|--:|
| 1 node a machine, 16 GiB each | New | 2.0 | **26** | 34, of which 2 needless | 0 |
| 16 nodes a machine | New | 2.9 | **99** | 1,145 | **11** |
| | `6bee394d` | 3.5 | **Not over when it was ended, after 2 minutes** | | None seen; it waited for a machine with last copies |
| | New | 2.1 | 13.8 | 512 | 0 |

**The collapse is not mended on real machines.** We had taken it for a full link, since a slow link shows it on the rig, and mended that. But both times it began on the machine that had lost the most cores.
There, in the run of the new code:

- TCP timed out 354,000 times and gave up 41,000 connections, against about 45,000 and 5,000 on each other machine.
- Its bytes fell from 220 to 40 MB/s, while its packets *rose* from 10,000 to 14,000 a second.
- Its agents' time in user code doubled, from 0.75 cores to 1.5, while they moved a fifth of the bytes. On a healthy machine it rose by a third.

In the run of `6bee394d` that machine held 16,000 connections, and by then its tunnel had dropped a tenth of all packets since its start. The drops are in the device, behind the kernel's queue, so
`SO_PRIORITY` would not have saved a ping. What feeds on itself is processor time and small packets: dials, resets, probes, and whatever the agents compute for each of a thousand events.
The rig's links cost no processor time and count bytes, so it cannot show this until a machine's link is bounded in packets and its cores are few.

**With one node a machine, the last repairs waited for one sick machine.** Most links were idle 6 s after the cut. One machine had sent only 12 MB/s since 10 s *before* it, with over two cores in the kernel,
and stayed so until the stall ended. Its allocation had been slow too (29 s, against 4 to 20), so we guess that its host had to find each page. No choice of mirrors by bytes helps there.
A repair that lags far behind the others should go to another node.

## Every machine replaced twice

This was `394d4d80` on 8 other machines of 4 cores, with the plan `bench/scale/plans/replacements`: the frozen job, 8 ranks a machine, and one loss every 15 s after the last join. Each machine was warned once.
Once all its processes were stopped, and killed 5 s later, so its kernel lived on. It came back at the same address, and etcd was outside the job.

The iteration finished, and was verified. A newcomer joined within 1.4 s, and the longest stall was 5.5 s. It ran at 27,700 operations/s for 451 s, against 39,300 in a calm run of 30 s. The machines were
away for 40 s in all, so that is **71% of the work of its machine-seconds,** against a goal of 90%. The run's last part had no losses, which flatters that figure. The rig says that the rest goes to moves that fill the links.

## What to do next, in order

1. Profile an agent of a job of 256 nodes through a loss, and make what it does for each event independent of the job's size.
   By reading there are two suspects. Each new view is walked rank by rank. And each stream that waits for a repair asks about it 32 times a lease, on an alarm that walks all streams:
   about 8,000 questions and walks a second for each machine.
2. Give the rig links that are bounded in packets, and reproduce the collapse with `--cores`.
3. Keep connections that time out on a machine whose other connections move, in place of dialling them again.
4. Hand a straggling repair to another node.
