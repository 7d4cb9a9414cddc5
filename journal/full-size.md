# The full size, and the way there

## The questions

One machine holds 256 nodes, but not 2 TB, nor links with delay, nor etcd under the load of hundreds of launchers. So only many machines can say:

1. Do machines of 5 cores and 20 GiB hold a node of the frozen job? They are the smallest that could, and the largest of which 256 can be afforded.
2. What grows from 16 machines to 64: the start, a node's metadata, the agent's cores, the busiest node, the time of a fence?
3. Can all ranks add into one block, and how long does the job stall when a machine is lost at peak?
4. Where does an agent's processor time go during a loss, on a machine with many nodes? Only real links cost time for each packet.
5. What does encryption cost on real links, in rate, at the start and in a stall?
6. Do 1,024 nodes with 16,384 ranks outlive the loss of one of 64 machines?
7. If 64 machines run clean: does the frozen job reach 2 million operations/s on 256?

Questions 4 and 5 need only 16 machines.

The first run on 64 machines raised two more, for which 8 machines will do: why does a repair send only 55 MB/s over a link of 380, and why does a barrier take 42 ms where a round trip takes 2?

## 64 machines of 5 cores

This was `5ba40815`. Each figure is one run, and each run was verified. The files are `bench/scale/results/machines/trials/small-64.jsonl.gz`.
With no protocol a machine sent 380 MB/s on average, and the slowest 219. Six minutes later that was 337 and 111, and another machine was the slowest.

| | Operations/s a machine | Share of the links | KiB an operation | Longest stall, s | Needless failovers |
|---|--:|--:|--:|--:|--:|
| One node a machine, 16 GiB | 5,810 | 59% | 35.6 | 0.4 | 0 |
| The same, and one is destroyed | 4,970 | 52% | 36.7 | 7.7 | 0 |
| Four nodes a machine | 4,190 | 51% | 41.7 | **4.0** | **1** |
| The same, and one is stopped | 5,050 | 64% | 40.3 | 7.7 | 0 |

- 20 GiB hold a node, with 1.7 GiB to spare. Allocating took 23 s, and filling 29.
- A job of 64 nodes started in 0.9 s, one of 252 in 1.8, and one of 1,008 in 16. A rank's private memory was 800, 812 and 824 KiB.
- All 1,024 ranks added into one block 293,000 times a second, since 99.2% of the sums merged before they travelled.
- An agent took 0.45 cores. The busiest node sent 1.29 times the average.
- In a loss among 252 nodes, `Stream::on_alarm` had three tenths of the agents' time in their own code.

## Why a repair sent only 55 MB/s

In the stall of 7.7 s, each of 32 senders had one copy of about 300 MB to send. Half sent it at a steady 55 MB/s, and the others at 90 to 150. We had two guesses, and both were wrong.

| Guess | Trial on 8 machines, with four repairs | Verdict |
|---|---|---|
| The receiver waits for cold pages, which topped its profile | They took 0.4 to 0.7 s of repairs of 1.7 to 2.8 s | A fifth |
| The window of 4 MiB is too small | The last repair ended after 7.5 s with 1 MiB, 3.2 with 2, 2.8 with 4 and 2.8 with 32 | It is large enough |
| **One machine cannot send another more** | With no protocol: 83 to 161 MB/s to one machine, 282 to two, and 506 to seven | The cause |

That is about 256 KiB for each round trip, so it is probably a buffer of the tunnel between two machines, and we did not try more connections. Clouds limit single flows too, if at 600 MB/s or more.

**So a large job's stall has another floor than we had computed.** With 32 machines or more, each sends one copy to one other, and more machines do not help.
The floor is a lease, plus one rank's bytes over the speed of the slowest *pair*: 6.5 s in that run, of which we were within a fifth. Only sending fewer bytes before the writes go on can lower it.
Nine tenths of those bytes were the sealed input, so copies that are whole segment by segment would gain most. A copy could also go by way of idle third machines, but that suits only networks with this limit.

The barrier took 5 ms on the 8 machines. On 64 it waits for whichever machine its host is starving, we suppose; that was not shown.

## With encryption, deals and the bounds on a loss's packets

Sixteen and then 64 machines had 8 cores each, and ran `526c2441` with trial merges of those changes. The files are `sealed-16` and `sealed-64`, and every run was verified.

| Operations/s a machine, by turns | Encrypted | Not encrypted | Encrypted, two lanes |
|---|---|---|---|
| 16 machines, 64 MiB a rank, 10 s | 8,090, 8,510, 8,610 | 9,090, 9,300, 10,490 | |
| 64 machines, 32 MiB a rank, 8 s | 4,160, 4,420 | 4,380, 5,390 | 4,060, 3,990 |

So encryption costs 5 to 18% here. The agent's one lane goes from 0.58 cores to 0.82, and we took that thread for the limit. **A second lane did not help,** on 64 machines at least.

| A machine is lost | Longest stall, s | Failovers beyond the 512 that are needed | Healthy nodes expelled |
|---|--:|--:|--:|
| 256 nodes on 16 machines, not encrypted | 5.1 | 0 | 0 |
| The same, encrypted | 4.5 | 0 | 0 |
| 1,024 nodes and 16,384 ranks on 64 machines | **26** | **73** | 0 |

The hosts took at most 2.1 cores from one of the 16, where they had taken 2.9 in [the collapse](sixteen-machines.md). From one of the 64 they took 3.4. There, the needed failovers were in
within 6 s of the loss, and 69 more came 12 s later.

With one node of 16 GiB on each of 64 machines, the defaults made 5,670 operations/s a machine in 45 s, with no failover, on links of 310 MB/s. Sixteen nodes dealt mirrors, and six of those took some back, since the slow machines keep changing.
Whether that gained anything is not known. With that run and the destroyed machine above, the frozen job's shape has run clean on 64 machines, so we ask for 256. They get 6 cores, which leaves room for deals.
