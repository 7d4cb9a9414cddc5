# A product inside a block missed other ranks' stores, after an earlier death

**Found by** an independent test of b208ffd2.

**How it showed.** A rank had died, and a barrier had said so. `y = 2 * x` was made afterwards. Inside a block that stored into `x`, `y @ x` gave 72 for 120, while `x @ y` was right.

**Cause.** Only a tile's own rank sees a block's stores, so an operand is copied unless each share goes to that rank. `reduction` asked whether the operand lay on ranks 0 to n - 1, and then dealt the shares by the tiles of `like`, which lay on the survivors.

**Fix.** The question is asked of the very ranks that get the shares. Reading for the same mistake found another: a dead holder's work goes to `alive[holder % len(alive)]`, which was worked out anew for each call. If the survivors change while the block is open, and the block has lost none of its own workers, that can be another rank than the one with the stores. So an array now remembers its open block's workers, and all work on it goes to those.

**Test.** `Bindings.PythonAfterLosses`.

**Cost.** An operand of which a holder has died is copied in a few more cases, and only inside a block that writes.
