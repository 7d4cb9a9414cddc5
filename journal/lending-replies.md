# Lending replies again

**Problem.** Halcyon at 16×16 had fallen to 0.91 times `220ad1f`, and its profile showed no `sendfile` at all. Replies were
copied since [loans](loans.md), and packing had shrunk a sum of 64 KiB to just below the 32 KiB from which writes were lent.
Lending had given wrong bytes twice, so the rule was fixed beforehand: no byte that can still change is on loan, with no
argument from a lease or a checksum.

**The hard case** is a reader that is paused, with the pages in its socket, until it is expelled. The others then unseal and
write. Nothing can take the pages back from that socket, so the holder must be able to give them up.

**Options.** Only the last was built.

- *Let the unsealing end all loans.* Every member has read its replies by then. But an expelled reader has not, and only its
  lease tells it so. That is the argument which the rule forbids.
- *Lend from a cache of pages that are never rewritten.* Safe at a glance, but it doubles the memory of what it serves, and the
  first reply of each block costs more than today. It would win on a small input and lose on a large one.
- *Replace every page that was ever lent, at the unsealing.* That copies the whole input twice in each iteration, which costs more
  than lending saves unless each block is read several times from each copy.
- *Lend from the primary too.* Ranks store into that copy, and hold pointers into it. A page cannot be replaced in one step, so
  they would see zeros, and every local write would need a handshake with the lane.
- *Lend from mirrors only, and have readers repay.* One thread writes a mirror's copy, in one function. Ranks only copy from it,
  and check afterwards that it stayed open.

**The design** (`core/replication/lender.h`). The object that follows the log owns the loans. It recalls a segment's loans before
it applies a write to it, and all of them in its destructor, so before the copy can be promoted, shelved or freed. A recall
saves the huge page, punches it out of the file, and copies it back. The socket keeps the old page.

- A reader repays with its next get to that holder, so repaying costs no packet. A timer would cost one for nearly every reply
  in a wide job. The last loans therefore stay open, and are recalled.
- A lane has at most 256 loans open, which bounds what one turn must recall. Beyond that it copies. At first each mirror
  had 64, until [a review](reviews.md#flow-control-and-lent-replies) recalled those of 16 mirrors at once.
- After each replaced page it copies 256 replies. So a program that unseals all the time, or a link that loses replies, pays
  little more than it would without lending.
- A reply is lent only if it lies in one aligned huge page that belongs to its segment alone.
- Checksums are kept from their first use, and dropped by the same recall. Summing at the sealing would read both copies whole,
  and would have to guess the shapes of the gets.

**Measured** on a 32-core EPYC with nothing else in the machine, but a host whose speed varied. Halcyon, mirrored, 32 MiB a rank,
2.5 s; thousands of operations/s in three rounds, all verified.

| | 4×8 | 16×16 | CPU at 16×16, µs |
|---|---|---|---|
| `d9f0e9b` | 414, 419, 426 | 226, 228, 229 | 111, 111, 111 |
| With the rebuilt pools | 447, 437, 473 | 231, 227, 259 | 111, 111, 99 |
| And writes lent from 16 KiB | 476, 449, 511 | 234, 256, 246 | 109, 100, 103 |
| And mirrors lend replies | 472, 530, 457 | 229, 285, 274 | 109, 90, 93 |
| And gets favour the mirror eight to one | 469, 542, 544 | 263, 293, 289 | 96, 86, 89 |

The new pools merge a tenth as many sums or fewer, which we feared would cost. It did not: the old ones merged about 1% of them.

**A wrong guess.** A plain factor of eight kept asking a slow mirror, and then asked the primary as well: the
simulator counted 132 requests for 100 gets. The favour is now at most 5 ms, and less with a short lease. It applies only within a machine, since between
machines the links are the limit, and we have not measured it there.

**In the end,** against `d9f0e9b` in turn, on a slower and busier host. The later commit also has the new rule for polling.

| Thousands/s, three rounds | `d9f0e9b` | Now | Medians |
|---|---|---|--:|
| Halcyon, 4×8 | 374, 405, 420 | 425, 360, 443 | 1.05 |
| Halcyon, 16×16 | 190, 201, 215 | 244, 240, 262 | 1.21 |
| Its CPU per operation, µs | 133, 125, 119 | 105, 104, 97 | 0.84 |
| `armci_bench halcyon`, 4×8 | 258, 238, 266 | 256, 260, 302 | 1.01 |
| One agent of 16 lanes, offered 120 of 64 KiB | 100, 91, 106 | 106, 109, 115 | 1.09 |
| Its cores | 8.2, 7.7, 8.3 | 8.2, 8.3, 8.4 | 1.01 |

Only the gain at 16×16 is clearly beyond the spread here. The last two loads seal nothing, so no reply of theirs is lent.

**Tests.** The simulator lends every sealed reply that it may, and compares the bytes when they arrive. The plant
`write_into_lent_page` fails two scenarios on every seed, and the random campaign first at seed 6,107. `tests/lending` does the same on the real kernel, with huge pages.

## What is left

One profile of each load after this change, as shares of all samples. The last includes the senders.

| | Copies | Additions and packing | Checksums | Sending, with the delivery on loopback | Waiting |
|---|--:|--:|--:|--:|---|
| Halcyon, 16×16 | 14% | 10% | 2% | 17% | futexes 12% |
| Halcyon, 4×8 | 13% | 13% | 2% | 16% | yielding 19% |
| `armci_bench halcyon`, 4×8 | 14% | 1% | 3% | 25% | yielding 22% |
| One agent, 64 KiB | 10% | 2% | 2% | 22% | futexes 11%, sleeping lanes 9% |

We had meant to join each checksum to a copy. But every one that is left already follows a copy or a packing of the same bytes,
or is kept. So they read from the cache, and all of them together are 2 to 3%. We did not build that. At 16×16, in single runs,
two lanes gave 280 thousand operations/s against 276, at 105 µs against 90; Reno in place of BBR gave 268; and no packing 229.

Replies from memory that is not sealed are still copied, summed and copied again. Two unsound trials show what that costs, in two
runs each:

| | `armci_bench halcyon`, thousands/s | One agent, paced: thousands served; cores |
|---|---|---|
| As it is | 255, 292 | 110, 117; 8.3, 8.4 |
| Summed in the segment, without the first copy | 285, 295 | 110, 119; 8.3, 8.4 |
| Lent from the segment | 345, 360 | 119, 120; 8.2, 8.1 |

The first trial is within the noise, and would blame links for a rank's stores. The second is worth a quarter or more to `libarmci`, but its
programs store through pointers whenever they like, so nobody could recall a page first. The agent's cores hardly moved even then:
its lanes pay for waking and for packets, and not for passes.
