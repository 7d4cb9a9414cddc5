# Who owns a buffer that was lent to the network

**Problem.** One pause could corrupt mirrored memory while every call returned `FERRY_OK`. A strided write was
[lent](lending.md) to a paused primary. The mirror took over and confirmed the write, and the rank filled the buffer with
another one. The old primary woke, read the new addresses under the old header, and overwrote an open access. Closing that
access then sent the damage to both copies. The simulator missed it because it built the closing put from its model. It
now reads the memory, and the scenario `DeposedPrimaryReadsNoAddressesFromAReusedBuffer` fails on the old code on every seed.

A [checksum](checksums.md) would turn this into a retry. We did not want to rest on that: it would blame a healthy link,
and leave in place four special cases that each argued from a lease.

**Does lending still pay?** We guessed not, since the checksum has already pulled the bytes into the cache. That was wrong.
Halcyon on a quiet 32-core EPYC, Zipf, 32 MiB a rank, 2 s; thousands of operations/s in three runs:

| What is lent | 4×4 | 16×16 |
|---|---|---|
| Everything, without checksums (`220ad1f`) | 293, 306, 296 | 235, 229, 232 |
| Everything (`4b5b833`) | 259, 252, 261 | 203, 189, 200 |
| Writes and log entries | 261, 248, 242 | 185, 190, 184 |
| Log entries | 251, 244, 237 | 182, 179, 179 |
| Sealed replies | 238, 245, 243 | 185, 179, 179 |
| Nothing | 231, 223, 232 | 166, 165, 167 |

The last four rows are `4b5b833` with `sendfile` switched off for the other kinds.

**The rule** (`memory/node/loan.h`). Only the first sending of a write or a log entry is lent. An acknowledgement then proves that
the kernel is done with it, since the receiver had no other way to get it, and that repays the loan. Any other end of a loan
forfeits the buffer's page: a resend, a new epoch, a lost shard, or simply its destructor. The page's owner hands out no more
of its buffers, and discards the page once none is in use. The kernel keeps the old page for as long as it has a reader.

**Options for a buffer that is never repaid.**

- *Keep it for good.* Every reset would shrink a rank's pool.
- *Discard only its own pages.* The kernel cannot split a huge page that is lent, and zeroes the part in place.
  `tests/lending` shows that. So the unit is one aligned huge page.
- *Make all bounce buffers lendable.* One stuck write keeps a forfeited page from being renewed, so a few could block the
  whole pool. Instead each rank has one lendable page on top of its pool, and copies from the others. Nothing ever waits for
  that page. The price is that a rank lends at most 2 MiB at a time, and may touch 2 MiB more memory.

**Replies are copied.** Nothing acknowledges a reply, and its bytes belong to a segment that may be unsealed while an expelled
node has yet to read them. Only a lease made that safe. To own those pages, an agent would have to know of seals and replace
them before the first write. It did not then. [Mirrors now lend replies](lending-replies.md).

**Cost.** Against `220ad1f`, in turn on a busier host of the same kind: 4×4 went from 270, 264, 272 to 214, 242, 248, and 16×16
from 174, 193, 197 to 158, 167, 156. Medians fell by 11% and 18%. Checksums account for 1 to 5 points of that. We take copied
replies for most of the rest, but the later commit also held other changes. Lending replies under a real owner is the way
to win it back.

The simulator checks on every arrival that lent bytes are unchanged. A kernel whose huge pages exceed 2 MiB has not been tried.
