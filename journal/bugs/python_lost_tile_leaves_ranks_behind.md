# A lost tile took one rank out of `local_tiles()` alone

**How it showed.** A tester of the clients found it. After a crash, the survivor that stood in for the dead rank's unmirrored tile
raised `Lost`, and went on. Its next barrier ended the others' block, without an error. From then on it was a barrier ahead, and
read old values from other arrays.

**Cause.** An error in opening or ending a rank's accesses left the call before the barrier at its end. So did a `Lost` from
using a tile.

**Fix.** In `joint_block.py` the ranks agree on the worst error, once their tiles are open and again at the end, and all raise it.
Any other exception of the program's still leaves the block at once, since that rank may be about to fail.

**Test.** `Bindings.PythonTilesOfOneRankFail`.

**Cost.** One more collective as the block begins.

**Attack.** A tester who did not write it killed a node at a random moment in 80 jobs that looped over blocks, mirrored and not,
some nested. The survivors always had the same outcomes, and stayed in step. The test fails without the fix, and passed five times
on two cores. But the fix, as first made, had three faults of its own:

- If one rank passed lost memory to a collective inside the block, the others left with `ArgumentError`, while that rank entered
  the closing reduction. Their next collective met it, and a maximum of 0, 1 and 2 came out as 3.
- A rank with room for its tiles and little more waited for memory in the new catching up, and gave up.
- Opening a sealed array for writing raised a plain `Error`, where it had raised `StateError`.
