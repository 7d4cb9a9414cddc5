# A wait for buffers did not time out

**How it showed.** Stuck puts to three paused nodes leave a rank room for small gets, but not for a large one. One thread asks for a large
one from a healthy node, while another keeps making small ones there. With a timeout of 0.2 s, the first was still waiting after 20 s.

**Cause.** A wait for room went by the oldest op of its own shard, and each answer there began its clock again. But an op that another thread
has issued since gives back only the room that it took.

**Fix.** Once the shard has answered, such ops do not count. The clock then goes by the rank's oldest op (`InFlight::reserve`).

A clock may still begin again when the shard that it goes by changes. That follows an answer, or the first op to that shard, so it cannot go on
without progress. The same holds for a thread that waits for another's deferred write, which goes by that thread's shard. This part is by reading.

**Test.** `PausedNodes.AWaitForTheirBuffersEndsThoughAnotherThreadGetsAnswers`.

**Cost.** While a silent node holds buffers, a thread that loses every race for room for a whole timeout gets `FERRY_ERR_UNREACHABLE`.

**Attack.** A reviewer who did not write it read it for a wait that times out among healthy nodes, and found none: the oldest op's shard must itself be silent. Only the existing tests were run.
Another had eight threads crowd 1 MiB of buffers with puts and gets of up to 2 MiB, also beside stuck puts to a paused node. No call to a healthy node was refused.
