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

**Tests.** The simulator lends every sealed reply that it may, and compares the bytes when they arrive. The plant
`write_into_lent_page` fails two scenarios on every seed, and the random campaign first at seed 6,107. `tests/lending` does the same on the real kernel, with huge pages.
