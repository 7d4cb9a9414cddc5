# Gets waited if a rank failed while one node of two was paused

**How it showed.** What stays of K33. One node of two is paused, and a rank of the other dies. Its neighbour's gets of its own memory, which
nobody has written, then time out until the paused node is back or expelled. The error comes in time, and nothing is lost.

**Cause.** Once a rank has been reported, nothing more from it may appear. The dormant copy may have a write of it that the primary lacks,
and only that copy knows to which bytes. So the primary answers no get (`Primary::must_withhold_all`).

**Fix.** The view records whether the dormant copy was the mirror of this very primary, outside any move (`Placement::previous_has_followed`). It then has only a prefix
of the primary's log, and the tail names all bytes in which the two can differ. So other gets go on. A takeover or a turn clears the mark.

**What stays.** For memory that the paused node served the wait is needed: only that node knows which writes of the dead rank it has.

**Test.** `stories.gets_wait_after_failure_in_pause`, and the simulator's model of what a get may return.

**Cost.** None known.

**Attack.** An independent test paused two nodes in turn 30 times, and killed a writer in each pause. At the end of each of three jobs it crashed the node that had gone on alone.
Of over 83,000 gets none was stale or taken back, and no word changed once its writer was known to be dead. It did not try drains or swaps.
