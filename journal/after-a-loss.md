# Where a loss's stall goes, and what gets wait for

**The problem.** When one of 8 machines lost power, ranks waited 1.9 s, although the lease is 1 s and the copies took 0.2 s. And a model said that sealed gets lose rate to slow holders.
All figures are from the rig, on three cores of a busy host, and every run verified.

## The stall

Each agent logged its proposals, the events that it applied, and every op that took over 250 ms. Roughly, seconds after the cut, in `cut-small`:

| | |
|---|---|
| 0.97 to 1.00 | Three of the four other holders propose, 8 to 20 ms after their leases have run out |
| 0.98 to 1.02 | The log has those events. **Two nodes stop trusting their own hearing, since the log has not answered them for a lease.** One of them is the fourth holder. |
| 1.13 to 1.16 | Three copies are whole, and their writes go on |
| 2.00 | The fourth holder has the log again, and proposes |
| 2.08 | Its copy is whole |

The lost machine ran one of the five members of the job's etcd, and those two launchers were its clients. A request has 1.5 s before its client tries the next member. Their sealed gets waited too, for 0.7 s.

| Option | |
|---|---|
| A shorter limit | A slow link would then never get an answer. Not tried. |
| Ask all members once a request is late | All clients are late together when etcd is overloaded, and each question costs a TLS handshake. Not tried. |
| **After a quarter of a lease, ask one other member on the side, and go there if it answers first** | The limit stays. Only reads do this: a write on a slow disk would always lose to a read, and never end. |

An etcd of the user's does without this. Its members are seldom on the job's machines, and a change of member there costs a canvass.

| Longest stall, s | Before | After |
|---|---|---|
| One of 8 machines, with 32 MiB | 1.95; 2.01 | **1.10; 1.15; 1.16; 1.29; 1.45**, for five different machines |
| One of 4, with 16 nodes each | 3.12 | 2.72 |

Once fences parked their late sums, the first case stalled for 0.20 s in one run.

With 16 nodes a machine the lease is 2 s. There the proposals came 2.00 to 2.05 s after the last answers, and the rest was the copying of 256 MiB.

**What is left.**

- If the lost machine led etcd, every failover waits for the election, which begins after 1 to 2 s. Sealed gets [no longer do](bugs/sealed_get_waits_for_election.md).
- A conductor looks 16 times a lease, so it proposes up to 62 ms late. Waking at the very moment was not built. A node that is cut off finds all its partners silent within microseconds of each other, and
  with an exact alarm it would see only the first, and blame that one.

## Sealed gets

`bench/plain_transfers.c` only reads: 8 machines of 8 ranks at 200 Mbit/s, four gets of 64 KiB at a time. The stall is the median rank's longest wait for those four.

| Before any change to the choice of holders | Gets/s | Stall, ms |
|---|--:|--:|
| Even links | 3,925 | 148 |
| One machine has a tenth of a link | 3,409 | 169 |
| One is starved by 94% | 3,434 | 178 |
| One loses power, and 128 MiB are copied; 4 ranks a machine at 400 Mbit/s | | 140 |

Seven eighths of the even rate are 3,434. So the healthy machines lost nothing, and we had guessed wrongly that there was much to gain. Three changes were built and dropped:

| Trial | What it did |
|---|---|
| The window shrinks for a late answer only if another machine's last one was late too | On links of 30 to 300 Mbit/s with 10 ms of delay: 3,537, 3,658 and 3,408 gets/s against 3,047, 3,466 and 3,800. Halcyon on even links made 5,920 and 5,602 against 5,841 and 5,735, and its slowest fences took 170 and 195 ms against 136 and 149. |
| A holder refuses if its own gets wait twice as long as the asker's, and the asker then shuns it | Under gets alone, the slowest link's outward use fell from 70% to 9%, at the same rate. Halcyon with one link of 60 Mbit/s made 2,856 and 2,839 against 2,948 and 2,810. That link is full inwards, and half idle outwards. |
| During a repair, never ask the previous holder | A stall of 183 ms against 140 |

The rig's links are slow, so the least window nearly fills them, and they are full duplex. The first trial may yet gain on fast links, where the model gives it 5%, and the second where one tunnel carries both directions.

## Unsealed gets during a repair

These still wait for the whole copy. A primary beside a dormant copy answers gets alone, and its conditions would carry over: no byte of its tail, and nothing after a failure that the other copy may not have cut off.
But its lease would not. A dormant copy takes over only once the primary has failed. In a repair the previous holder may take over whenever it finds the primary silent, and grants no lease, being silent itself.

| A proof that the primary still leads | Why not |
|---|---|
| The event log's word, asked for after the read | It is right, but comes up to eight times a second. A rank would make a few gets a second, and stop at its first write to that shard. |
| The new mirror's word | It proves nothing, since a takeover does not need that node. |
| Let the previous holder take over only with the new mirror's consent | Gets would go on at full speed. But a shard whose primary and new mirror fall silent together would wait for an expulsion, and the models of failover would change. |

So nothing was built.
