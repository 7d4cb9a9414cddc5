# The rig, and `6bee394d` on it

**The problem.** What a lost machine costs had been measured only on borrowed machines, one run at a time. One run in four there
collapsed, and nothing smaller showed it ([links-at-scale](links-at-scale.md) has a like case). We had two half rigs: the check's
network had faults and no lasting caps, and `bench/slow-links` had caps and no losses. Both stand on [the rig](../rig/README.md) now.

It shows the collapse in a minute, on four machines. It also shows two costs that nobody had seen: shedding's tests take a third of the
healthy rate on uneven links, and each survivor dials a silent machine a thousand times a second.

## Choices

| Question | Chosen | What lost, and why |
|---|---|---|
| What is a machine? | Its own network, processes, `/dev/shm` and boot id | The network alone, as before. ferry then counts all nodes as neighbours on one kernel, and chooses other numbers of lanes. A kill also needed a list of processes, where now the kernel ends them all. |
| A power cut | The bridge's port goes down, then the processes die. An arrival gets a new namespace. | A firewall in each other machine takes a command for each, so a zone would not go at once. A namespace that is used again keeps the dead one's sockets. |
| Where figures come from | `ferry metrics` and the kernel's counters, read inside each machine | `ferry status` calls every launcher over the links that are being measured, and waits up to 3 s for a silent one. It is asked only after the view has changed, for whose shards have moved. |
| A starved machine | Its processes are stopped for part of each 200 ms | A control group would outlive a rig that is killed. Neither starves the kernel's own network work, as a host that takes a virtual machine's time does. |
| Delay | None at first, as in the figures below. [It came later.](#delay) | The kernel that we had lacks netem. |

**Our mistakes.**

- `faults.shedding.lossy` failed in 2 of 11 runs on the first version, and in 0 of 10 on the old one. That version had changed two things: each machine had its own boot id, so 3 lanes
  in place of 1 on 8 cores, and the status came over the lossy link. `bench/slow-links` has both as they were again, and then old and new passed 20 of 20 by turns.
  We did not find which mattered. The test is close to its limit in both: of its 12 s it needed up to 10.2.
- A token bucket drops whole what TCP hands over as one piece, if that is larger than the queue and smaller than a burst. A link of 20 Mbit/s then carried 3, and a job of one node a machine seemed to hang.
  A burst is now at most half of the queue. That changes only queues under 512 KiB, so none in the next section. Attempts with the old bucket are marked † below.
- The fix for that made a link that was slowed stop for good, since a packet in its queue exceeded the new burst. That looked like a fine collapse, until the samples showed a link that carried nothing.
  The queue is now emptied then, and those runs were thrown away. Both have a test.

## The figures of `6bee394d`

Each is the median of three runs, with the worst in brackets. Every run was verified. The host was a virtual machine with 32 cores (AMD EPYC) that ran
four rigs at once, each on 8 cores by `taskset`, and nothing else. They took 11 cores in all. Its load average was 32 to 95, and its own host kept its
cores waiting for 5 to 31% of the time, most in the first of the three rounds. **Equal runs differ by up to a quarter,** so compare by turns, with `--build` twice.

```sh
EVEN="--mbit 500"
UNEVEN="--mbit 300,400,450,500,500,550,600,700"   # The slowest has 0.6 of the average, as on real machines.
rig() { taskset -c 0-7 scripts/rig --build "$BUILD" --repeat 3 "$@"; }
```

### Healthy

```sh
rig $UNEVEN --ranks-per-node 4 -- halcyon --mib-per-rank 32 --seconds 15 --prefetch 15 --full-precision   # and so on
rig $UNEVEN --nodes 16 --ranks-per-node 1 -- halcyon --mib-per-rank 8 --seconds 15 --prefetch 15          # the last row
```

| Links | `--prefetch 15` | `--full-precision` | Operations/s | Share, % | KiB an operation | Longest stall, s |
|---|---|---|--:|--:|--:|--:|
| Even | yes | | 12,980 (12,920) | 81 (81) | 30 (31) | 0.64 (0.82) |
| Even | | | 15,120 (13,250) | 91 (88) | 29 (31) | 0.59 (0.64) |
| Even | yes | yes | 5,330 (4,420) | 77 (76) | 69 (84) | 0.94 (1.34) |
| Even | | yes | 4,460 (4,450) | 81 (80) | 85 (88) | 0.80 (0.84) |
| Uneven | yes | | 6,940 (6,520) | 70 (69) | 47 (52) | 1.15 (1.54) |
| Uneven | | | 7,900 (7,830) | 77 (72) | 47 (47) | 0.88 (0.91) |
| Uneven | yes | yes | 4,040 (3,920) | 71 (66) | 82 (84) | 1.11 (1.61) |
| Uneven | | yes | 3,960 (3,730) | 74 (72) | 88 (95) | 1.37 (1.57) |
| Uneven, 16 nodes a machine | yes | | 6,880 (6,480) | 70 (68) | 51 (51) | 3.59 (3.65) |

None had a failover. On uneven links with one node a machine, the slowest link was 83 to 86% full and the fastest 49 to 67%.

**A high share is not always work.** The same tasks took 47 KiB on uneven links and 30 on even ones. The difference is shedding's tests, which fill a suspect's
link with probes. By turns, in the fifth row's job, on a busy machine with a load of 45 to 71:

| | Operations/s | Share, % | KiB an operation |
|---|--:|--:|--:|
| As it is | 7,860 (7,670) | 71 (69) | 43 (45) |
| `--set FERRY_SHED=off` | 11,480 (10,870) | 67 (63) | 27 (27) |

So the tests cost 32% of the rate, and raise the share. They also explain much of the spread. Whether they swell the rows with `--full-precision` too was not tried;
real machines sent 59 KiB there. These runs last 15 s, and the tests grow rarer with time. Their links are also a sixth as fast as the real ones, which showed 30 KiB.

### Losses

All but the first are on uneven links. The lease is 1 s, and 2 s with 16 nodes. Each machine holds 512 MiB of copies.

```sh
H="-- halcyon --prefetch 15 --mib-per-rank"
rig $EVEN   --ranks-per-node 4            --at 10:cut:5                  $H 32 --seconds 45
rig $UNEVEN --ranks-per-node 4            --at 10:cut:5                  $H 32 --seconds 45
rig $UNEVEN --ranks-per-node 4            --at 20:cut:5                  $H 32 --seconds 52 --zipf 0
rig $UNEVEN --ranks-per-node 1 --nodes 4  --at 10:cut:5                  $H 32 --seconds 45
rig $UNEVEN --ranks-per-node 1 --nodes 16 --at 10:cut:5                  $H 8  --seconds 45
rig $UNEVEN --ranks-per-node 4            --at 10:kill:5                 $H 32 --seconds 20
rig $UNEVEN --ranks-per-node 4            --at 5:cut:5  --at 12:arrive:5 $H 32 --seconds 30
rig $UNEVEN --ranks-per-node 4            --at 5:warn:5 --at 20:arrive:5 $H 32 --seconds 45
```

| | Stall, s | Floor, s | Work lost, s | Operations/s | Failovers | Dials | Most dials a second of one machine | TCP timeouts |
|---|--:|--:|--:|--:|--:|--:|--:|--:|
| Silent, even links | 2.75 (2.75) | 2.23 | 2.4 (2.5) | 12,520 (10,900) | 8 | 7,330 (7,360) | 58 (119) | 1,450 (1,670) |
| Silent | 3.66 (3.91) | 2.24 | 2.7 (2.9) | 8,210 (7,710) | 8 | 7,510 (7,700) | 126 (128) | 1,740 (1,830) |
| Silent, with nine tenths of the output written, by estimate | 4.06 (4.22) | 2.24 | 3.0 (3.5) | 4,250 (4,190) | 8 | 9,660 (9,670) | 111 (112) | 2,320 (2,580) |
| Silent, 4 nodes a machine | 3.75 (3.80) | 2.24 | 3.5 (3.6) | 8,170 (7,730) | 8 | 24,500 (24,600) | 167 (169) | 5,340 (5,470) |
| Silent, 16 nodes a machine | 7.15 (7.39) | 3.24 | 4.1 (4.2) | 7,220 (7,100) | 32 | 195,000 (215,000) | 2,270 (2,390) | 46,800 (49,000) |
| Killed | 3.69 (4.16) | 2.24 | 3.0 (3.3) | 3,100 (2,930) | 8 | 7,730 (15,400) | 130 (133) | 49 (56) |
| Silent, and back after 7 s | 3.65 (3.68) | 2.24 | 2.9 (3.4) | 7,220 (6,940) | 8 | 4,960 (4,990) | 53 (96) | 631 (640) |
| Warned, and back | 3.00 (6.23) | | | 6,960 (4,990) | 0 | 6,300 (6,460) | 115 (130) | 123 (126) |

No healthy node was failed over or expelled.

- **A killed machine is noticed no sooner than a silent one.** Its ranks counted as failed after 29.8 to 30.0 s, and the pool waited 20.8 to 20.9 s of that with nothing to do.
- **A warned machine** was off after 13.6 s (18.0). Its link needs 4 s to send the 256 MiB that it serves. It stalled the others as long as a power cut does.
- **A machine that comes back** has its node up after 0.9 s (1.0), and all shards are at home after 14.4 s (14.5). It runs no ranks. In two of the three runs with a
  warning, 4 and 8 shards of other machines moved too, without a failover, and not all were at home at the end. Shedding is the likely cause.
- **The dials** go on until the expulsion. They are the conductors' scouts, by reading: ten a second from each node to each silent node that it watches.
- **Replacing every machine** ends the job with "no rank survived" when the last first machine goes (`--machines 4 --losses 4`, one run). `--machines 2..4` is refused.

## The collapse

**It shows, and it needs no lost machine.** One machine of many nodes has a link that is slow, and works. Its healthy nodes are expelled:

```sh
scripts/rig --machines 4 --nodes 16 --ranks-per-node 1 --set FERRY_EXPEL=10s --at 2:link=20:3 \
    --expect 'expelled==0' -- halcyon --mib-per-rank 2 --seconds 20 --prefetch 15
```

That takes about a minute, and expelled all 16 in three runs of three. The smallest that we found has `--nodes 4` and `link=5`, but that link is too slow even without the cause below.
These runs had 8 cores of a machine that was busy with other work, at loads of 45 to 265, and up to four ran at once. So trust the counts more than the times.

### Every attempt

First with the job of "Silent, 16 nodes a machine" above, for 40 s, with default settings. Machine 5 is cut at 5 s where it says so, and machine 6 is made worse at the same moment. One run each.

| Cut | Besides | Stall, s | Failovers | Healthy nodes expelled | Dials | TCP timeouts | Aborts |
|---|---|--:|--:|--:|--:|--:|--:|
| yes | | 6.0 | 32 | 0 | 246,000 | 53,000 | 13,000 |
| yes | `--queue-ms 2` † | 9.6 | 32 | 0 | 304,000 | 61,000 | 17,000 |
| yes | `--cores 1` | 5.9 | 32 | 0 | 196,000 | 47,000 | 11,000 |
| yes | `starve=55` | 9.5 | 32 | 0 | 321,000 | 64,000 | 18,000 |
| yes | `starve=90` | 10.4 | 32 | 0 | 256,000 | 57,000 | 14,000 |
| yes | `lose=10` | 10.6 | 32 | 0 | 312,000 | 64,000 | 17,000 |
| yes | `link=100`, `--mtu 60000 --queue-ms 5` † | 52 | 32 | 0 | 206,000 | 50,000 | 12,000 |
| yes | `link=50` † | 36 | 32 | 0 | 220,000 | 47,000 | 12,000 |
| yes | `link=10` †. Unfinished after 130 s, waiting for last copies | 113 | **51** | 0 | 470,000 | 791,000 | 147,000 |
| | `link=100` | 17 | 0 | 0 | 6,300 | 5,800 | 23 |
| | `link=50` † | 44 | **32** | **16** | 38,000 | 217,000 | 27,000 |
| | `link=50` | 46 | **32** | **16** | 38,000 | 195,000 | 27,000 |
| | `link=50`, with probes of 64 bytes | 15 | 0 | 0 | 6,300 | 9,700 | 450 |

We had guessed that the dials after a loss feed it. They never did harm by themselves, and nor did a starved or a lossy neighbour. We do not know why `link=50` collapsed without a cut and not with one.

Then with the small job, taking one suspect out of a copy of `6bee394d` at a time. Each was one line. Three runs, unless fewer figures stand there.

| | Healthy nodes expelled | Stall, s | TCP timeouts, thousands | Aborts |
|---|---|---|---|---|
| As it is | 16, 16, 16 | 29, 28, 33 | 54, 33, 41 | 6,200, 3,970, 5,660 |
| The same † | 16, 15, 15, 15 | 36, 36, over 67, 42 | 37, 31, 35, 31 | 4,370, 4,280, 5,040, 4,360 |
| **Probes of 64 bytes in place of 64 KiB** (`probe_filler`) | **0, 0, 0, and no failover** | 14, 20, 15 | 4.6, 5.0, 4.9 | 287, 345, 323 |
| The same † | 0, 0, 0 | 15, 17, 15 | 3.8, 4.4, 4.3 | 380, 347, 325 |
| No `TCP_USER_TIMEOUT` on links | 14, 14, 15 | 53, 48, 39 | 47, 37, 30 | 2,260, 1,300, 1,160 |
| The same † | 14, 16, 14 | 51, 42, 54 | 29, 29, 29 | 1,600, 1,400, 1,230 |
| No limit on TCP's back-off † | 16, 16, 16 | 36, 32, 34 | 29, 40, 27 | 4,250, 4,530, 4,210 |
| `FERRY_SHED=off` | 15, 16, 16 | 36, 33, 32 | 30, 36, 32 | 3,830, 4,990, 4,180 |
| `link=50` † | 0, 0, 0 | 14, 14, 18 | 4.4, 3.3, 3.4 | 242, 98, 111 |
| One node of 16 ranks a machine | 0 | 22 | 0.2 | 9 |
| 8 nodes, `link=10` | 7, 7, 8 | 42, 47, 48 | 13, 12, 12 | 1,630, 1,390, 1,560 |
| The same †; and on 8 machines with `link=20` † | 7; 7 | 59; 42 | 12; 17 | 1,870; 2,570 |
| 4 nodes, `link=5` | 4, 4, 4 | 60, 23, 48 | 4.4, 4.7, 5.0 | 976, 1,070, 1,220 |
| The same † | 4, 4, 4, 4 | 19, 20, 20, 22 | 2.3, 3.3, 1.8, 2.2 | 624, 799, 464, 572 |
| The same with probes of 64 bytes † | 4, 4, 5 | 12, 16, 31 | 0.9, 0.6, 0.9 | 62, 44, 80 |

### What feeds it

**The trials' probes.** That is measured: without their bytes there is no collapse, while aborts, back-off and shedding can each be taken out in vain. The rest is by reading, and agrees with the samples.

1. On a slow link, answers are late. For each late peer a lane opens a trial, with a probe of at least 64 KiB, which comes back as an echo. Both pass flow control, and both ends do it.
2. That is 128 KiB each way for each pair of *nodes*, all through one machine's link. With 16 nodes and 48 others it is 96 MiB, or 40 s of that link. The link stayed full both ways, and the machine's ranks did nothing.
3. Connections that stand still for a lease and a half are aborted. Each new one begins with the probe again, so the trial's bytes are never done.
4. After seven leases the paths count as blocked. In the job of 128 nodes, failovers began 20 s after the link was slowed. The slow machine's dials then rose from 80 to 400 a second, and its timeouts from 70 to 2,500.
   The expulsions followed 30 s later.

A round of probes would take the link 40 and 37 s in the two jobs of 16 nodes that collapsed, and 16 and 19 s in those that did not. On the real machines it is 480 MiB, or 2.4 s of the slowest link.
So this is that collapse only if the sick machine's link had fallen to about a tenth. Its signs are the same: all the expelled are on one machine, which has far more timeouts and aborts than the rest.
The real one had 389,000 and 39,000, and ours 65,000 and 10,000. **Small probes are no fix,** since they would miss a path that loses only large packets. A bound on the probes' bytes for each machine would keep both.

## Not run

256 nodes on 16 machines, and anything on real machines. An hour of losses, zones and growth need ranks that come back, and a `ferry run` that knows them; the schedules for them have been tested only by themselves.

## Delay

**The problem.** Nothing on one machine showed a round trip. So nobody saw that a get of a rank's own memory took 2.9 ms on real machines, nor
that [Halcyon gave wrong answers](bugs/halcyon_starts_gets_twice.md) once replies came late.

**The choice.** `tc` diverts each IP packet from its sender's port to a tap device. A small program holds it and writes it back, and it enters the bridge
from there. The token buckets, the firewall rules and the ports stay where they were, so no fault had to change. Netem is not used even
where it exists: two mechanisms would give two sets of figures. A hub of tun devices in place of the bridge would have needed its own ports and cuts, and copies each
packet singly. Ours passes TCP's large segments whole. Its threads have real-time priority, or busy ranks would decide the delay.

**Measured** with `floor` between all machines, on links of 500 Mbit/s with an MTU of 9,000, and a delay of 2 ms. All ran on 4 cores of a virtual machine whose 32 were
full of other work (a load of 50 to 65). The round trip is that of 600 datagrams between two more machines without caps. Each row is one run of 3 s.

| Machines | Senders on a thread | Round trip, ms: median (99%) | Mbit/s each | Cores of the threads |
|---|---|---|---|---|
| Idle, no delay | | 0.09 (0.16) | | |
| Idle | 8 | 2.35 (2.84) | | 0.13 |
| Idle, with 1 ms of jitter | 8 | 2.91 (3.85) | | 0.11 |
| 16, no delay | | 0.10 (0.56) and 0.21 (1.05) | 490 and 485 | None; `floor` itself took 1.3 and 1.7 |
| 8 | 1, waking for each frame | 2.52 (3.10) † | 467 | 2.15 |
| 16 | 1, waking for each frame | 2.47 (3.13) † | 398 | 1.90 |
| 8 | 8 | 3.46 (15.2) | 475 | 1.55 |
| 16 | 8 | 3.30 (19.2) | 408 | 2.35 |
| 16 | **4, chosen** | 3.25 (4.41) | 436 | 2.74 |
| 16 | 2 | 2.90 (3.65) | 455 | 2.90 |

† The datagrams had threads of their own, so this is not what the streams met.

**Our wrong guess** was that waking the threads was the cost, so we gave them turns of 150 µs and several senders each. That saved a quarter at 8 machines, and nothing at 16. `perf`
then showed the two copies at 7% of the threads' time, and the receivers' network stack at about half: writing a frame runs it, and wakes the reader, which is dear in a virtual machine.
Without delay the senders pay for that. Eight senders fill a thread at times, hence four. To go lower, frames would have to stay in the kernel, and ours has no queue that
holds them for a time.

**Halcyon** with uniform blocks and one rank a machine, on the same 4 cores, did 6,694 operations/s on 8 machines and 4,927 with 2 ms. On 16 it did 7,338 and 2,477, and again 5,735 and 2,770.
There ranks lacked a core for over a third of the time, with or without delay, so those runs show the cores and not the round trip. A delay of 0.01 ms gave 3,206 where 2 ms gave 2,999:
with no core idle, **the lines themselves halve the rate,** though their threads have only a fifth of the samples. We have not found why; their priority, which interrupts agents at each turn, is a guess.
On a quiet host `floor` sent 475 Mbit/s from each of 16 machines, at a round trip of 3.08 ms (4.21) and 2.74 cores.

**The check** runs several times slower with 2 ms. One job of three faults gave one `needless-timeout`, of a lock whose holder had let go and taken it again between all of the caller's attempts.
That is like [a known fault of that rule](bugs/check_misses_unseen_change_of_hands.md), which slower attempts make likelier.

The new test of faults also found that `lose=100` had never worked: nftables refuses `mod 1000 < 1000`.
