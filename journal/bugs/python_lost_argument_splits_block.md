# The end of `local_tiles()` was taken for a collective of the program's

**How it showed.** A tester of the bindings found it, in [an earlier fix](python_lost_tile_leaves_ranks_behind.md). Inside the block,
one rank passed lost memory to a collective. The others' next maximum of one `int32` then gave a number that nobody had passed. Any
other collective was refused, and left that rank one behind. Also, opening a sealed array to write raised `Error`, not `StateError`.

**Cause.** After `Lost` a rank entered the reduction at the block's end. The others had `ArgumentError`, and left without it. That
reduction looked like any of the program's, so it was also mistaken for one that the rank had skipped in the body.

**Fix.** `ArgumentError` leads to the block's end too. There the ranks first meet in a call that no program can make, which each
repeats until all are in it. The errors that they agree on include `StateError`, `BoundsError` and `ArgumentError`.

**Test.** `Bindings.PythonTilesOfOneRankFail`.

**Cost.** One more collective as the block ends. An `ArgumentError` that ends one rank's block now ends everybody's.

**Attack.** A tester who did not write it had one rank leave the block with `Lost` while the others made each of 24 kinds of collective,
among them nested blocks, pools, saves, groups and `finalize`. All got `Lost`, and stayed in step. So they did in 30 jobs in which a
rank or a node was killed at a random moment. A rank that leaves with another exception and carries on has its collectives refused, and
the others wait until it exits. The test fails without the fix, and passed five times on two cores.
