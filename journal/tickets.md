# Local gets share one question, by tickets

A node cannot tell by its clock that it has not been frozen and replaced ([witnesses](witnesses.md), [firm seals](firm-seals.md)).
So even a get of its own bytes needs a word from another machine. That was asked in four ways:

| Before | Now |
|---|---|
| A local get of unsealed bytes went to the lane, which copied them, added an entry to the log for each get, and held the reply | The rank copies, and draws a ticket of the shard's gate. The lane adds one entry for all tickets of its turn |
| A sealed get that the rank had served itself sent the lane a dummy get | It draws a ticket of the lane |
| The lane held each sealed get that it had fetched, and only then asked | The rank draws the same ticket before the fetch, so the two overlap. The lane finishes the op at once |
| A direct access first got one byte through the lane | It waits for a ticket |

A `Horizon` (`memory/ops/horizon.h`) is two counters in shared memory. A ticket is the next value of `asked`. A `Prover`
(`core/lane/prover.h`) reads `asked`, then has a question sent, and on its answer raises `proved` to what it read. `Vouchers`
has the lane's, and each `Primary` that of its gate. Witnesses use the same type, privately.

## Why it is safe

**Sealed bytes.** The proof is that of `vouchers.h`, with the ticket in place of the op's serial: the question is sent after the get began.

**Unsealed bytes.** The rank reads as it would with a trusted clock: the stripes hold only durable writes, the lease seems to hold, and
the gate has one opening throughout. The get counts only if the mirror has acknowledged a log entry that was made after the
ticket, and the gate still has that opening afterwards. The mirror had then not taken over, so the bytes were current when they were read.

| What might go wrong | Why it does not |
|---|---|
| A third copy takes over, unseen by the mirror | The gate closes at the first step of a move |
| The node is deposed and later serves again, or the gate goes to another shard | Openings are never used twice, so the ticket has **lapsed**. The counters never fall |
| A lane raises `proved` without asking, to wake ranks | Only while the gate is closed. A rank reads the opening after `proved` |
| An answer to a question that was sent before the ticket | Each question has its own value of `asked` |
| The rank and the lane disagree on whether clocks are doubted | The op says whether it has a ticket. Without one, a sealed fetch needs the log's word, as with a trusted clock |
| A fetched block enters the cache unproved | It is stored when the op is reaped, which needs the proof |
| A rank dies with tickets | It holds nothing. The lane asks once more than it needed to |

A get whose ticket lapses must still succeed, so the rank keeps an op for it, filled in and not sent. It also sends that op if the ticket is 100 ms
late, or a quarter of the timeout. So failovers, deadlines and statuses are those of any get. It then follows the rank's later writes, as one
from the rank's own socket does. A get that fails may leave old bytes in its buffer.

## Measurements

`bench/local-gets`: rank 0's own memory on three machines of the rig, encrypted, on 4 cores of a host with a load of 50 to 200. Each cell is
the median of five runs by turns, in µs for one get. "Before" is an installation of a few hours earlier, which also lacks other changes, such as [new rules of polling](winning-back.md).

| | No delay: before | After | Trusted clock | 2 ms: before | After |
|---|--:|--:|--:|--:|--:|
| C, 8 B, blocking | 33 | 39 | 0.12 | 2,500 | 2,440 |
| 64 at once | 1.8 | 0.95 | 0.09 | 41 | 40 |
| C, 64 KiB, blocking | 39 | 28 | 0.77 | 2,460 | 2,440 |
| 64 at once | 7.4 | 3.2 | 1.4 | 91 | 87 |
| C, sealed, 8 B, blocking | 30 | 27 | 0.11 | 2,440 | 2,440 |
| 64 at once | 1.0 | 0.9 | 0.08 | 77 | 40 (two runs) |
| C, sealed, 64 KiB, 64 at once | 2.5 | 2.4 | 1.3 | 77 | 49 (two runs) |
| Python, 8 B, blocking | 39 | 39 | 8.8 | 2,670 | 2,580 |
| 64 at once | 9.7 | 9.7 | 9.2 | 71 | 66 |
| Python, 64 KiB, 64 at once | 13 | 13 | 11 | 115 | 108 |

So batches in C take half the time, and nothing else moves beyond the spread, which is 20 to 40 µs for blocking gets.
The first row looked like a loss. But against a build that differed only by tickets, six runs by turns gave 32 µs before and 28 after.
In Python the call itself costs more than its share of the question.

`libarmci` has no mirror and no seal, and so no ticket: 8 B took 0.07 to 0.10 µs before and after, and 64 KiB 0.65 to 0.77.
That was on `bench/peers/emulate-nodes`, with no delay, since the rig starts no MPI job.

| Halcyon, 4×2 on the rig, nine turns, thousands a second | Before | After | Trusted clock |
|---|--:|--:|--:|
| No delay | 45 (34–59) 98% | 53 (34–57) 97% | 51 (27–62) |
| 2 ms | 9.2 (7.4–10.8) 81% | 10.0 (9.0–11.4) 92% | 11.0 (10.6–11.8) |

Percentages are median ratios to the same turn's trusted clock, and every run verified. **The goal of 97% is missed at 2 ms,** and without
delay the spread is far too wide to show it. Tickets can claim little of the change, since Halcyon's input is sealed firmly. What is left at 2 ms
was not profiled. The likely cause is the fold, whose gets of unsealed memory wait for a round trip even where they are local.

## What was weighed

| Question | What happened |
|---|---|
| One question at a time | A sealed batch on 2 ms links then took two round trips whenever the lane woke in the middle of it: 38 to 76 µs a get. So beyond 500 µs `Vouchers` asks in each turn. On short links it still waits, to save packets |
| `Primary::held_` | It stays. It holds replies whose bytes are not yet durable, and those of remote gets without a witness |
| Shorter code | **Missed: `src` grew by about 200 lines.** What went was small, since each of the four leaned on the life of an op. A ticket needs its own sleeping, waking and falling back |
| No op for a ticket | Every wait, test, timeout and cancellation goes by ops, and a lapsed ticket needs one at a moment when the rank cannot wait for room |
| The op's unused buffer | It still counts against the target's share of `FERRY_STAGING`. That is probably why 4 MiB of unsealed gets take two round trips at 2 ms, as they did before. It now goes for gets into registered buffers too |
| Copying in the wait | It would let all gets share one hot buffer, but Halcyon's input is sealed firmly and has no tickets. Not built |

## What checks it

The simulated ranks now use tickets, so `ferry-sim --frozen` also freezes sealed reads from the node's own memory, its mirror and its cache.
It passed 6,000 seeds. No ticket is late there: `tests/faults/tickets.cpp` covers that on real processes.

| Planted bug | Caught by |
|---|---|
| `ticket_needs_no_proof` | `--frozen` within 28 seeds, and the `Ticketed` stories |
| `ticket_outlives_gate` | `--frozen` within 6 seeds, and `OldBytesAreFetchedAgainFromTheNewPrimary` |
| `answer_proves_later_tickets` | Only `AnAnswerProvesNoLaterTicket`, by the time that a get takes. 2,000 seeds missed it, and so did a first story that tried to hold an answer back through a freeze |

## Review

A second reader looked for stale bytes, endless waits and wrong buffers, and found none. Nothing was changed.

| Doubt | Finding |
|---|---|
| An answer to an earlier question | Each batch of tickets gets a new serial or log index, so no question that was already sent can have it |
| A move away and back, an eviction, a gate that is reused | `Primary::stop` and the first step of a move close the gate. A spare gate keeps its counters, and `pass_all` runs on a doubted gate only while it is closed |
| A sealed get without a ticket | Only `Reader::fetch` sets `Action::sealed`. A right guess skips the proof, but sealed gets are never guessed |
| An unsealing or a free | Both wait for `copied_get` too. An abandoned fetch loses its handler with its ticket, so it fills no cache |
| A get that falls back follows later writes | The model allows that of any get that has not completed |
| Threads that sleep on a ticket which another reaps | Each has a copy of the ticket, gates stay mapped, and a sleep lasts one slice at most |
| Unused staging | It costs only speed, and stays |

| Run | Result |
|---|---|
| `scripts/check long --delay-ms 2 --jitter-ms 1`, seeds 7100 to 7105 | 64 faults, 3.3 million calls, no violation |
| The same without delay, seeds 7200 to 7202 | 31 faults, 0.8 million calls, no violation, and the known `held-gets` three times |
| `ferry-sim --frozen`, seeds 900000 to 901500 | Passed |
| A throwaway program, below | 3.3 million gets and accesses, 19 freezes and 43 pauses: no wrong word and no error |

The history check freezes no clock, hence that program. It had three nodes on one machine, with `FERRY_TRUST_CLOCK=off`. Four threads of one rank
read its own memory, sealed and not: contiguous, strided and by vectors, with and without requests, into plain and registered buffers, and by direct access.
Another rank rewrote that memory and fenced, froze the reader's node with its clock, and paused the third node for 0.25 or 1.6 s to make tickets late.
With a trusted clock the same program read old bytes, so it can see them.

`freezes.cpp` now sends only half of the sealed gets to the lane, and most local gets no longer reach it. All nine planted bugs of witnesses and tickets are still caught:
six by `--frozen` within 57 seeds, and `witness_during_move`, `guess_without_witness` and `answer_proves_later_tickets` by their stories.

**Gaps that remain.** The simulator has no late ticket, and its direct accesses draw none. No kept test freezes a clock under several threads.
