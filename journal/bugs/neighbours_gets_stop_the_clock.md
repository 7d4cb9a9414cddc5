# A neighbour's gets kept a stuck call from timing out

**How it showed.** In the simulator. One node of two was paused, so a rank's put was held. Each get of its neighbour passed that put, and
restarted the timeouts of all the node's ranks. So the fence would not have timed out for as long as the neighbour went on reading. The same went
for a get whose answer waited for the mirror, while gets of other bytes were answered.

**Cause.** A stream counts an answer to its oldest request as progress for all that wait behind it. It took any get for the oldest if no write was
under way, and also one that had passed held writes, since such a get follows only what is confirmed.

**Fix.** An answer to a get counts only if no older get is on its way, and if it has passed no write (`Stream::on_data`).

**Test.** `Service.AGetThatPassesHeldWritesIsNoProgressForThem` and `Service.AGetThatPassesOneWhichAwaitsTheMirrorIsNoProgressForIt`.

**Cost.** None.

**Attack.** A reviewer who did not write it read which answers now count as progress, and found no stream of later gets that keeps a stuck op from
timing out. They ran the simulator's scenarios and its plain and mixed seeds, and wrote no new case.
