# The bits of a broadcast's result depended on who had failed

**Found by** an independent test of b208ffd2.

**How it showed.** All arrays had chosen tiles. `np.add.outer(u, v).sum()` had other bits after a death than without it.

**Cause.** A result that is larger than all its operands got the tiles of `zeros()`, which are cut for the survivors. Rearrangements and contractions each had a rule of their own against that.

**Fix.** `arithmetic.evenly` cuts for all ranks, failed ones too, and serves broadcasts, rearrangements, and `zeros_like` and `full_like` with a `shape`, which had the same mistake.

**Test.** `Bindings.PythonAfterLosses`.

**Cost.** After a death one survivor holds two tiles of such a result. If the operands' tiles were chosen, a load keeps the result's.
