# A crash during an outage of etcd left the survivor waiting for its operator

**Found by** an independent test of [the answers that a launcher needs after an absence](restored_etcd_revives_expelled_machine.md), which had brought it.

**How it showed.** etcd was down for more than half of `FERRY_EXPEL`, and one of two machines lost power near the end of that.

**Cause.** The whole outage counted as time in which the other machine could have expelled this one, though they could have asked each other throughout.

**Fix.** They do. While the store confirms nothing, up to eight launchers ask each other four times in a lease. An absence counts only from the last round in which all have said that they know no more.

**What remains, and why.** The crash comes more than half of `FERRY_EXPEL` before the store is back. Compare a run in which the survivor was cut off at that moment, was expelled, and the store was then restored.
The survivor receives the same packets in both. If it goes on in the first, it reads overwritten values in the second.

**Test.** `stories.crash_in_outage_needs_operator`. `open.early_crash_in_outage_needs_operator` shows what remains.

**Cost.** Up to 450 small calls in a lease during an outage. Larger jobs do not ask, since that grows with the square of their size. They outlive one crash without it.

**Attack.** An independent test let two of five machines lose power in a long outage. If both went late, the job went on by itself. If one went early, it waited, and finished after `--gone`, with the right value.
The argument for what remains holds only if the survivor cannot tell a restored store from one that was restarted.
