# Busy nodes that looked silent

With several nodes on each of 64 machines, load alone caused 50, 73 and 1,017 failovers ([raw results](../bench/scale/results/machines/earlier)).
Sixteen such machines did it too, so that is where we looked. The raw results are in
`bench/scale/results/busy-links.jsonl.gz`.

## The cause

A temporary patch logged every ping and pong at both ends, with the socket's `TCP_INFO`, every dropped connection, and
every turn of a conductor that took over 0.3 s. Beside the job, a probe sent 20 datagrams a second to four machines.

| Halcyon on 16 machines | Failovers | Silences over 2 s | With TCP seen in back-off | Slow turns | Conductors' connections timed out |
|---|---|---|---|---|---|
| *Crowded:* 4 nodes each, uniform | 16 | 54 | 32 | 0 | 1 |
| *Packed:* 16 nodes each, Zipf | 46 | 108 | 104 | 0 | 17 |

**Packets were lost, and TCP was slow to make up for it.** A full link raised the round trip to 0.2 s, and with it the
retransmission timeout to 0.5 s or more. That doubles with each loss, and later pongs wait behind the lost one. In the
longest silence, 6.4 s, pings kept arriving and were answered at once, while the timeout for the answers went from 0.5
to 1 to 2 s. We sampled sockets only twice a second, and did not classify the other silences. In that run the probe
never went more than 0.44 s without an answer: the path was there all along.

**Wrong guesses.** Queueing alone is not it: the probe's longest round trip was 0.5 s, and in namespaces a queue of a
whole second that lost nothing caused no failover. Conductors were not short of CPU, even with 32 ranks on a core. And
`TCP_USER_TIMEOUT` strikes after 3 s, when the lease has gone already.

## Options

In network namespaces: four machines of four nodes, each behind 400 Mbit/s and a queue that drops, with packets of up
to 60,000 bytes. One run each, three at a time on six cores.

| Failovers | Queue of 200 packets | Of 30 |
|---|---|---|
| As it was | 16 | 392 |
| Linear timeouts for thin streams | 26 | 699 |
| **Overdue pings repeated as datagrams** | 0 | 4 |

Capping TCP's timeout at 1 s (`net.ipv4.tcp_rto_max_ms`) left 35 and 30 failovers in the packed job. Not built:

- **A socket priority.** On the machine that we looked at, the queue that honours it had dropped nothing, and the tunnel
  behind it 9,482 packets. Switches need not honour it either.
- **Counting lanes' traffic as a sign of life.** It renews no lease, and a node whose conductor has stopped would keep
  shards that it cannot serve.
- **Fewer bytes in flight.** The bound would have to hold across all senders to one machine.

## The choice

Pings still go over the connection, four times in a lease. If no lease has come for a ping of the last 3/8 of a lease,
they are also sent as signed datagrams, up to 16 times in a lease, until the partner counts as silent. So a quiet job sends
none, and where UDP is blocked things are as they were. In the crowded job repeats added 6% to the pings.

A lease means what it did: its holder counts from the time in the ping, and its grantor from the ping's arrival, so a
late or doubled datagram can lengthen no lease beyond its grant. Three rules keep repeats from hiding a real fault.

- A repeat earns a lease only from a node that has heard its sender within a quarter of a lease. A node that can send
  and not receive would otherwise put off its takeover by a whole lease.
- A pong that answers no newer ping is no sign of life.
- Repeats stop when the connection has been silent for `FERRY_EXPEL`. A node that only datagrams reach therefore loses
  its shards after that long, and not after a lease. That is the price.

## What it did

Before and after, alternately, on one cluster of 16 machines, both with the logging patch. Every run verified.

| | | Failovers | Longest stall, s | Thousand operations/s |
|---|---|---|---|---|
| Crowded | before | 32, 5, 31 | 1.8, 3.4, 1.5 | 56, 48, 60 |
| | after | 0, 0, 0 | 3.1, 1.7, 1.7 | 55, 57, 64 |
| Packed | before | 67, 13, 146 | 9.6, 7.3, 13.7 | 22, 25, 19 |
| | after | 0, 0, **1** | 9.4, 9.3, 12.3 | 24, 26, 20 |
| One node each, and one stopped | before | 32, 32, 32 | 2.58, 2.36, 2.73 | |
| | after | 32, 32, 32 | 2.61, 2.39, 2.76 | |

In the run with one failover, a machine's probe got answers to only 63% of its datagrams for two seconds. In
namespaces, the takeover from a node that could no longer receive began after 2.2 to 2.3 s before, and 2.2 to 2.5 s
after; from one that could not send, after 1.8 to 2.1 s and 1.7 to 2.0 s. Each is the range of three runs.

**The stalls remain.** We had put them down to the failovers, and that was wrong too. Lanes' connections cross the same
links, and dozens of them time out in a packed run. Later, with the cluster running faster, we alternated again, with
repeats and no failover in any run:

| Packed | Longest stall, s | Thousand operations/s |
|---|---|---|
| Default TCP | 8.5, 7.6, 9.1, 10.4 | 37, 42, 38, 35 |
| `net.ipv4.tcp_rto_max_ms=1000` | 6.3, 9.3, 6.5, 5.7 | 50, 37, 47, 48 |

That helps three times in four, and ferry does not set it.

## Tests

The simulator now loses, doubles and reorders datagrams, and has a fault that holds up connections alone.
`tests/faults/stalled_connections.py` does that to real agents: 5 failovers before, none now.

With its timing changed, the simulator found an older bug at seed 27,728. Of the last two nodes, one held the only
copies, and a cut healed just as it had been silent for `FERRY_EXPEL`. It began to fill the other's mirrors, and so no
longer counted as serving alone; the other expelled it, and all mirrored memory was lost. A node now gets its extra
time until that copy is whole.
