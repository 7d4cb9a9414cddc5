# A collective hung on damaged contents

**How it showed.** K31. A link damaged packets with certain contents, every time. An allreduce of such values never returned: no error, no
failover and no expulsion, long after `FERRY_TIMEOUT` and `FERRY_EXPEL`.

**Cause.** Every repeat had the same bytes. Probes have the size of the message that fails, but not its contents, so the path passed every trial.

**Fix.** When a connection between agents ends, both mask their payloads with a new key, for two leases and a second (`wire/mask.h`). So each
repeat is other contents, and the message arrives. That holds for writes, logs and replies too. To count such a path as half-failed would
have cost a node, and perhaps the wrong one.

**Test.** `faults.Damage.OfCertainContentsEveryTimeIsOnlyADelay`.

**Cost.** The protocol has changed. Masked payloads are copied and not lent, and each end makes one more pass over them. Not measured.

**Attack.** A reviewer who did not write it read the mask against checksums, lent payloads and replies that land in place, and ran transfers and collectives
through resets. No wrong bytes came, but [two replies to one get could damage each other](masked_reply_damages_its_twin.md).
