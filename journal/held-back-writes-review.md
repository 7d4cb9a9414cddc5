# A second reading of held-back writes

A connection whose requests are a quarter of a lease old holds back the rest, and discards those whose shard has left a slow node
([uneven machines](uneven-machines.md)). Somebody who had not written that tried to break it. Nothing broke.

| Suspicion | Outcome |
|---|---|
| A discarded write is never sent again | By reading: every new epoch makes a stream start over, or give up with `FERRY_ERR_LOST` |
| A mirror with an older view applies what follows a gap | By reading: it takes only the next index, and a primary only the next number |
| A move loses the end of the log that it hands over | By reading: nothing of a log is discarded while there is a giver or a retiring node, and a transfer's name is above every epoch |
| A reply waits for good, since only requests reopen the window | By reading: replies go on accepted connections, which never get a window. They change connection only after admission |
| A grant for what was discarded leaks | By reading: the receiver writes it off at the next want, or after a quarter of a lease |
| A long or bloated link shrinks the window to 64 KiB | Only beyond a round trip of a quarter of a lease, where the job fails over anyway. See below |

Puts of 1 MiB from one rank, on three machines with a lease of 1 s, in MiB/s. Each is one run of 16 s on a busy host.

| Link | c20a036c | a449618c |
|---|--:|--:|
| 1,000 Mbit/s, 100 ms | 11.0 | 11.1 |
| 100 Mbit/s, a queue of 500 ms | 11.7 | 11.7 |
| 1,000 Mbit/s, 280 ms; two failovers in each | 0.8 | 1.2 |

`scripts/check uneven` with seeds 1 to 4 found no violation in 36 faults and 2.1 million calls.

**Where it is still weak.** `is_stale` lies in `net/links.cpp`, so the simulator never runs it, and the unit tests pass their own rule.
No record says whether a run of the check has discarded anything.
