# A get under a firm seal passed its cache by

**Found by** running `stories.frozen_machine_reads_firm_seal` under load, where it failed in 6 of 12 runs, all during one stall of the machine.

**How it showed.** A rank that reached nobody got `FERRY_ERR_UNREACHABLE` for bytes that its node had cached. No value was wrong. The guide says that such gets are only copies.

**Cause.** A hit in the cache counted only while the event log's word that the node is in the job was under a lease old, whatever the seal. The story hides a freeze from the
node's clock, so that word looked fresh, unless the script took two seconds longer to wake the node. With a sleep of 3 s there, it failed in 3 of 3 runs.

A first guess was that a shortage of memory had recalled the cache. But the machine had never used more than two thirds of it.

**Fix.** Under a firm seal a hit needs no such word. [The argument for firm seals](../firm-seals.md) uses no clock, and a frozen clock had always skipped this check.
To wake the node sooner would have mended only the story.

**Test.** The story reads its cache again once the lease has run out.

**What remains.** After the lease, the node's own mirror is read by its lane, and only until the node has been out of touch for `FERRY_EXPEL`.
