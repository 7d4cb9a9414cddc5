# A remote get in one round trip: the mirror as a witness

A primary may have been frozen together with its clock, and replaced meanwhile
([the bug](bugs/stale_get_after_frozen_clock.md)). So it used to ask its mirror before it answered any get, and a remote get
took two round trips, one after the other. Now the origin asks both at once: the primary for the bytes, and the mirror whether the
epoch still stands. The code is `core/lane/mirror_witnesses`.

## Why it is safe

The origin's lane accepts a get at t0. In epoch e the primary is P and the mirror is M. The get ends only when

1. P has answered it in e, while it served, held M's lease by its own clock, and had begun no move; and
2. M's lane for that shard has said, in answer to a question sent after t0, that it knows of no epoch after e.

**No later epoch had confirmed or shown anything at t0.** A later epoch serves from P's copy or from M's, or from a copy made of
one of those in a later epoch. Either way the lane of P or of M must first have taken a later view, and a lane never goes back.
Both still had no such view at some moment after t0. No step uses a clock, so P, M and the origin may all be frozen at any point.

**So P has every write that was confirmed before t0,** and the bytes are those of a moment within the get.

| What might go wrong | Why it does not |
|---|---|
| M has begun to take over | Until its lane has the new view, it has served nothing, and its answer is true. From then on it is silent |
| M takes over after it has answered, and P answers later still | P shows only what M had acknowledged in e. That is the state from which M goes on, so the get falls just before the takeover |
| A write is not durable | P holds the reply until the stripes are settled, as it does with a trusted clock |
| A third copy takes over, unseen by both | It can only after P has proposed the move. From the first step of a move, P asks its followers itself, and says so in the reply |
| An old answer | Each carries the serial of the last op that was accepted before its question. An earlier agent's serials are all lower |
| An answer about another epoch, or from another node | It is dropped. A new epoch sends every unfinished get again, and starts with nothing proved |
| A rank's own earlier writes | The get carries the same `after` as before. One that is sent again keeps it, and so waits for no later write |
| The origin's node is M | The lane that takes the reply is the one that would take over, and it drops replies of an earlier epoch. No message is needed |
| P and M were both given up by an operator | As before, P answers only while its clock says that it is in touch with the log. So [that open bug](bugs/frozen_drained_machines_vouch_for_each_other.md) is as it was |

Timers decide only which path a get takes. A get that fails may leave old bytes in its buffer, as a sealed one could already.

## When the primary still asks

- The node's own shards (since then mostly by [tickets](tickets.md)), sealed gets that went down the stream, and pieces of a misaligned stretch, whose snapshot should be read once.
- A move, a repair, a dormant copy, or a lease that has lapsed.
- A mirror that has not yet answered this lane within 50 ms (or an eighth of a lease). It is tried at most twice in a lease, by a question
  that no get waits for. So a first dial, or a mirror that only the primary can reach, delays nothing. Links of over 50 ms gain nothing.

A mirror that was relied on and then falls silent costs the gets under way that long, once. They are sent again, for the primary to ask.

## Choices

| Question | Tried or weighed | Chosen |
|---|---|---|
| Where | A trial in the library sent two ops for each get, and its `ferry_test` blocked | The lane. The library knows nothing of it, so the fold's gets gain too |
| Where a get waits | With the vouchers' gets in `LaneContext`. To fall back it would be submitted anew, behind its rank's later writes, which a lone primary holds | It stays among the stream's sent gets, so resets, failovers and losses treat it as any other |
| Falling back | As after a refusal. That halves the throttle and pauses the stream's writes | It is just sent again |
| Questions | One at a time for a shard, which makes a get wait up to two round trips. One for all shards of a mirror, by the view's version, which any event would spoil | One for each shard and turn of the lane |
| Ranks' own sockets | I expected them to win on short links, and first sent gets to the agent only beyond 50 µs. But on loopback the agent with a witness took 26 µs for 8 bytes and the socket 33, and it was no slower up to 4 MiB | Where clocks are doubted, all gets of unsealed, mirrored memory go to the agent |

## Measurements

By turns, encrypted, on 4 cores of a heavily loaded host. Medians of three runs, with the range for Halcyon. A get's time is the median
of a run. The loopback gets had three machines, and the rest four.

| | Loopback: before | After | `scripts/rig --delay-ms 2`: before | After |
|---|--:|--:|--:|--:|
| 8 B in C, µs | 31 | 31 | 5,025 | 2,605 |
| The same, from the mirror's node | 33 | 22 | | |
| 64 KiB in C | 71 | 62 | 5,370 | 2,934 |
| 8 B in Python | 65 | 55 | 5,375 | 2,950 |
| 64 KiB in Python | 130 | 101 | 5,740 | 3,245 |
| `halcyon --no-cache`, thousands a second: 4×8 | 26 (24–27) | 33 (33–36) | | |
| 4×1, 11 runs | 33 (23–38) | 31 (25–46) | | |
| 4×2 | | | 5.0 (4.5–5.1) | 6.6 (5.9–7.0) |
| Its fold, ms | | | 378 | 175 |

Python on the rig had two runs. The 4×1 runs cannot tell the two apart. The gain at 4×8 comes from leaving the sockets: the old code
with `FERRY_DIRECT_GETS=0` made 33 too.

## What checks it

The `Witnessed` stories of `tests/sim/frozen_clocks_test.cpp` catch five planted bugs: no witness, an old answer, an answer after a takeover,
a witness during a move, and bytes that are not durable. A first trial, in which the ordinary campaigns froze two nodes
at a time, missed all five: a stale get needs the origin and the primary to sleep through a failover and a fenced write. `ferry-sim --frozen` aims at that.

## The attack

Somebody who had written none of this read it and its proof, and tried to get old bytes. That found no wrong answer, loss or hang.
It found only that clang 14 could not compile `mirror_witnesses.cpp`, and two lines of the manual that still sent all gets to sockets.

**`ferry-sim --frozen`** (`tests/sim/freezes.h`) has 3 to 6 machines, some with zones or full nodes. Up to three ranks write, mostly to one shard, and the rest only read, so that nothing
holds them up on waking. Any set of machines sleeps with its clocks, mostly with that shard's primary. It may do so just as a move lands, or while the primary has writes that the mirror lacks.
Meanwhile the mirror may stall, or crash and come back empty, and the sleepers may be expelled and a segment unsealed. They wake with each other, some of the rest, and no log.

| Run | Result |
|---|---|
| `--frozen`, 40,000 seeds, and 8,000 with deals and no datagrams | Nothing, in 31 million reads and 270,000 failovers. 157 shards were lost, which the rig allows only if no whole copy is left. Of three such seeds that were read, two crashed the last node, and in one there was no room for a mirror |
| The five plants, 300 seeds each | No witness: 11 seeds fail. An old answer: 14. After a takeover: 3. In a move: 1. Not durable: 11 |
| `SIM_DOUBT_CLOCKS=1`, new seeds: 15,000 plain, 1,500 of pools, 1,000 of zones, 3,000 mixed, 3,000 of returns | Nothing. These reach folds, tallies, repairs and dormant copies, but stop no clock |
| With ASan and UBSan: 150 seeds of `--frozen`, and the stories of `frozen_clocks_test.cpp` | Nothing |
| `stories.frozen_origin_and_primary_read_no_old_bytes`, on real processes | 100 passes of 100 under load. With each of the first three plants in the agent, the get gave `FERRY_OK` and 0 |
| A trial on real processes, with six network namespaces as machines, not kept: one rank puts and fences without a pause, five get 8 B or 512 KiB and abandon other gets. Ten times a run, one to three machines sleep for 3 s with their clocks | Five runs: no old byte, error or write into an abandoned buffer in 890,000 gets, and no get took over 3.3 s. With no witness planted, all three runs read old bytes |

| Read, and found sound | Why |
|---|---|
| A get that joins another after the question was sent | Only sealed gets share a fetch, and they have no witness. An op gets its serial before any question that covers it |
| Witnesses and vouchers hear each other's answers | Both ask the same thing. A voucher still needs its whole panel, and a witness takes only the mirror's word, from the lane that has the shard |
| A get that is sent again | It has a new tag, and waits for a new reply. Its runs lie apart from where its bytes land. A silent mirror is no longer relied on, so it causes one repeat |
| A buffer that is freed meanwhile | The op is unfinished until the word comes, so `ferry_free` and a timeout treat it as any get on its way |
| Signals, locks, accesses and tallies | A witnessed get is what a get with a trusted clock is, and they all work with those. None counts on a get to wait for unrelated writes |
| A dial to the mirror that fails | The prober blames a node only for requests that a stream or a log awaits, and a question is neither |
| More connections in a sparse job | Every lane already dials all nodes of other machines at the start. Only a mirror on the origin's own machine can add one |

**Wrong turns.** With sealed segments the campaign first failed one seed in fifty. In the three that were read, a simulated rank had read its cache, its mirror or its own memory. libferry asks for a voucher after those, and the rig's `Process` does not.
So the campaign sends its sealed gets to the lane, and only the stories on real processes freeze those three routes.
The story first had four machines, and no failover came while two slept. Probably that is the rule that a node which hears fewer than half of the others takes nothing over. So it has six.

**Not tried:** real processes that freeze just as a move lands; and `ferry drain --gone`, whose bug is open anyway.
