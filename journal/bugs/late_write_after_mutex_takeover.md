# A failed holder's put landed after its mutex had been taken over

**How it showed.** A node was paused while its rank held a mutex and had a put under way. It was expelled while the put's target
could not reach the view store. A second rank took the mutex over and unlocked it. A third, on the target's node, locked it and
wrote. When the paused node woke, its old put overwrote that on both copies.

**Cause.** A request was refused by a lane that knew of fewer failures than its origin, which protected the taker. But nothing
made the next holder's node learn of the failure, and gossip did not carry failures.

**Fix.** A primary now also refuses a request whose origin knows of fewer failures than it does. So a node that gets an answer
knows of every failure that the shard's earlier callers knew of, whether the word is a mutex or a flag. A takeover also
[waits for every shard](late_write_seen_without_the_mutex.md). Gossip carries the log as far as its last failure, so a node without the
store is not refused for long.

**Test.** `NewsOfFailures.*` in the simulator.

**Cost.** After a failure, requests of a node that hears of it late are sent again until it has. Without the store that can take a
quarter of a lease from each node to the next. No message has changed. Not measured.

**Attack.** A reviewer who did not write it paused the target's agent and crashed the holder's node. The mutex was taken over
while the put [could still land](late_write_seen_without_the_mutex.md). By reading, a rank outside a group can still see a late
write after only that group's collective has reported the writer. The model promises that to the members alone.
