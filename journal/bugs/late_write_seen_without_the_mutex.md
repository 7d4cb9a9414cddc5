# A rank that took no mutex could see a failed holder's write land after the takeover

**How it showed.** A rank held a mutex, and put into the memory of a node whose agent was paused. Its own node crashed. Another rank
took the mutex over at once, while that put still lay in the agent's socket, to be applied if the agent read it before the news.

**Cause.** The [earlier fix](late_write_after_mutex_takeover.md) protected only ranks that had an answer from a shard that knew of
the failure. A rank that reads its own node's memory needs none.

**Fix.** Before it takes a mutex over from a rank of a failed node, a rank asks every shard for a tally. A primary answers only once
it has cut off the nodes whose failure the asker knows of. That replaces the wait of every `ferry_lock` for its own node's lanes.

**Test.** `StoppedAgent.NoMutexIsTakenOverWhileItMayStillApplyAWriteOfTheHolder`.

**Cost.** Two round trips for each rank of the job, one after the other, once for each failed node and each rank that tries a
takeover. A second node that is silent delays the takeover until it wakes or is expelled. Not measured.

**Attack.** A reviewer who did not write it had all survivors contend for the mutex of a crashed node, while one had a write access open
under another's put, on mirrored and unmirrored memory, and after a rank had died alone. Each time one took it over, and the count was right.
