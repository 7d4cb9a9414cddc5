# Memory stopped answering for a mirror that lacked the store

**How it showed.** K27. A paused node woke without the store, was made the mirror, and gets of a healthy node's memory timed out.

**Cause.** Only the mirror can record the end of a repair, and any node that answered pings was chosen.

**Fix.** A shard that serves alone takes no node whose answers say that it lacks the store. A node that loses the store only after that
still holds the shard up.

**Test.** `Holders.GetsGoOnWhileTheNodeThatIsBackLacksTheStore`.

**Cost.** None.

**Attack.** A reviewer who did not write it only read the fix, and found nothing beyond the case that it names.
