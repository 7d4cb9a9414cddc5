# Firm seals

**The problem.** A machine can be frozen together with its clock, be expelled, and miss an unsealing. So every sealed get
on several machines waited for a *voucher*, a word from another machine. A get of 8 local bytes took 19 µs in place of
0.13, and `ferry_is_far` named every block, so Halcyon fetched all of them early into cold buffers. That, and not the
vouchers' own work, was its loss on near links: a trusted clock with `--prefetch 15` lost as much.

**The choice.** `ferry_seal_firmly` makes a seal that no reader can miss the end of. Its gets ask for nothing, and in
return `ferry_unseal` is refused once a rank has failed. It cannot replace the ordinary seal, since programs unseal after
failures. For that reason Python's arrays never take one by themselves: a write that works today could be refused.

| Also tried, on Halcyon with 4×8 ranks | Of its rate with a trusted clock | Why not |
|---|--:|---|
| Vouchers, as before | 86% | |
| Firm seal | 102% | |
| One voucher for all gets of a claim | 99% | An expelled rank did read an old word within the scope. |
| Gets share a question through tickets in shared memory | 84 to 98% | It needs the copy put off until the wait, and gains nothing on slow links. |
| Computing on the blocks in place, under a firm seal | 106% | That is within the spread, and a new kind of call. |

Those are figures of trials, without encryption.

## What it gains

A get of 8 bytes, on four machines of loopback, in µs. Each cell is the median of three runs.

| From | Ordinary seal | Firm seal | Ordinary seal, trusted clock |
|---|--:|--:|--:|
| The rank's own part | 34 | 0.09 | 0.10 |
| The node's mirror or cache | 24 to 30 | 0.13 to 0.15 | 0.12 to 0.15 |

`bench/firm-seals` runs Halcyon by turns, with encryption, and with nothing changed but the seal. These five turns had
four cores of a host whose load went from 60 to 230, so the ranges overlap, and the percentages are rough. They are the
median ratio to the same turn's trusted clock. Every run verified.

| Thousands of operations a second | 4×8, loopback | 4×2, loopback | 4×2, 2 ms round trip |
|---|--:|--:|--:|
| Ordinary seal | 40.7 (39.0–46.0) 81% | 64.8 (49.6–68.1) 92% | 8.2 (6.1–9.9) 85% |
| Firm seal | 45.2 (38.4–52.6) 94% | 65.5 (59.0–83.2) 98% | 8.7 (7.6–9.9) 91% |
| Trusted clock | 50.8 (43.2–55.5) | 66.5 (61.4–73.9) | 9.7 (8.4–10.3) |

With a firm seal, Halcyon's gets of unsealed memory, such as those of the fold, still wait for a mirror.

## Why it is safe

The claim: *while any rank holds a segment for firmly sealed, even a failed one, nobody writes to it.* A get then needs
only a copy that has the sealed bytes, and `Seal::covers` shows that without a clock.

The seal keeps F, the job's count of failures in the sealing's first round. Every rank that can come to hold the mark was
counted in that round, or is a newcomer that was admitted later. Either way, its failure raises the count above F. So
an unsealing whose first round still counts F has met all of them, and each of them has stopped relying on the mark.

| What could break that | Why it does not |
|---|---|
| A failure in mid-seal | A round's outcome survives only one failure. Survivors could decide it afresh, with a larger F, after a frozen rank had taken the first outcome. So the mark is set only after a second round, when all survivors share the first. |
| A failure in mid-unseal | Likewise, one rank could unseal and write while the survivors refuse. So the verdict is that of the first round, and is acted on after the second. A rank that fails between the two has entered the call. |
| Other threads of a rank that is in `ferry_unseal` or `ferry_free` | `Segment::is_in_doubt` is set before its vote, and its gets then need vouchers again. |
| Sealing again | It would take a new F, and forget a failure. So it leaves a firm seal as it is. An ordinary seal can be made firm, since whoever failed before still asks for vouchers. |
| Those earlier readers, at the unsealing | It still tells the absent holders, who would otherwise vouch for them. |
| Freeing | It is allowed after a failure. Ids are never used twice, so a frozen reader gets the only bytes that the segment had, or an error. See below for its pages. |
| Newcomers | The entry record carries the mark and F. |
| Heirs | They get every segment unsealed, but cannot write. |
| A group whose members are all frozen | Their newcomers get the segment as it was at the last entry point, perhaps unsealed, and may write. So where newcomers can come, a group's segment gets an ordinary seal. |
| A group, and an outsider's failure | That refuses the unsealing too. It need not, but one count is simpler than one for each team. |
| Saves and restores | A save holds no seal, and a restore makes a new segment. |
| Drains, moves and repairs | They copy the bytes and change none. No rank fails by them, so the seal can still end. |

**What the first trial missed:** the groups, and freed pages. A rank copied from its node's mirror and then checked only
that the copy was still open. Dropping a segment does not close it. So a failed rank that stood in mid-copy while the
others freed the segment could take bytes of the pages' next owner. Both paths through shared memory now check
afterwards that the slot still holds the segment.

**A node's own unmirrored part** needs no voucher under any seal. The others can unseal without the reader only after it
has failed. If its node is still in the job, a voucher would come anyway. If not, the part is lost to all others for
good, and their writes to it give `FERRY_ERR_LOST`.

## Tests

The simulator's `FirmSeal` scenarios use the rules of `memory/ops/seal.h`, and catch the planted bugs
`firm_seal_ends_after_failure`, `firm_seal_is_renewed` and `freed_pages_are_read`. The story
`frozen_machine_reads_firm_seal` does the same with real processes and a frozen clock, and `Entry.firm_seals` with
newcomers and a group. No test loses both holders of a round's outcome, so the two second rounds rest on the argument.

## An attack by somebody else

It found no wrong byte, and [one needless refusal](bugs/firm_seal_outlasts_rankless_crash.md).

| What was tried | Outcome |
|---|---|
| Three machines seal, seal again, unseal, write and free without a pause, while two threads of one rank read. That machine is frozen with its clock at any moment, expelled, and woken where it reaches nobody. Each get is held against what was fenced before it began. | 86 jobs: mirrored or not, of the job or of a group. In 80 the freeze struck within a seal or an unsealing. Over 168,000 gets succeeded after waking, most of them of the node's own unmirrored part, and all were right. |
| The simulator's campaigns, with every seal made firm for the trial | 7,500 seeds passed: plain and `--machines` with and without doubt of clocks, and `--zones` with it. `--returns` cannot run so, since it takes each order for one round. The campaigns that are kept draw no firm seal. |
| The independent check, which now keeps a segment firmly sealed nearly all the time | Its short runs had 61 faults, and judged 19,000 gets during them, and 1,167 ended and 121 kept seals, counted by rank. No rule on firm seals was broken. With `firm_seal_ends_after_failure` and `firm_seal_is_renewed`, three killed ranks gave 30 and 11 violations of `firm-end`. |
| A reply that a mirror has lent, and whose segment is freed before a frozen reader takes it | By reading: the mirror recalls its loans before it drops a segment. |
| A node's own unmirrored part, after a drain or with a newcomer | By reading: it never moves, and a restarted node's old parts stay lost. |
| Python's contractions | They seal nothing, and read a firmly sealed operand before and after a failure. |

Still untried: both holders of a round's outcome lost in mid-call, and a frozen machine together with newcomers or heirs.
The check freezes no clock, so it catches a seal that ends wrongly, but would not see the old bytes that follow.

One job of the check, on cores that also ran the freezes, broke `needless-timeout` in its first seconds: a lock gave up
after 2.002 s, with a timeout of 2 s. Its records were lost. The likely cause has no part in seals: a lock counts the
first holder's time from its own start, though that holder may have asked a little later, and won.
