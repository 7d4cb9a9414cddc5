# A lock blamed a healthy node for its last attempt

**Found by** the check of histories, at a load of 150. It came from [the single deadline](../one-deadline.md).

**How it showed.** Three locks gave `FERRY_ERR_UNREACHABLE`, "no answer", with no fault and no hold of a whole timeout.

**Cause.** An attempt had only what the hold had left of the timeout, and at least an eighth. That was 250 ms there.

**Fix.** It has at least the time that `ferry_wait_until` gives an answer, which is now one rule for both: also 1 s, unless the timeout is shorter.

**What lost.** A whole timeout for each attempt lets a lock take two, which the check forbids too. So a node that needs over a second, just as a long hold ends, can still fail a lock.

**Test.** `stories.lock_blames_healthy_node`. With the fix taken out, the node had 0.3 s in place of 1 s. The rule `needless-timeout` of `check.local` shows it only under load.

**Cost.** A lock with a short timeout can outlast it by up to 1 s. With a timeout under 1 s, a wait for a dead sender gives the log only that long.

**What is left** is shown by `open.late_lock_blames_slow_node`.
