# An exact sum under a Python block with a conflict left its range with no warning

**How it showed.** With a quantum of 1, another rank added 3·2⁵¹ to an element of a block that writes, and the block's rank added as much. The block raised
`Conflict`, both sums were kept, and no fence raised `Inexact`.

**Cause.** The target lacks a block's stores, so its warning was dropped for all sums under the block, and the copy decided. But the copy lacks the other rank's
sum, and after a conflict it is the target's value that stays.

**Fix.** The target's warning is dropped only where the block has stores and no conflict is known. Each such sum looks for a conflict first.

That left out [a conflict that comes only after the sum](later_conflict_hides_inexact_sum.md).

**Test.** `test_a_conflict_hides_no_inexact_sum`, in `Bindings.PythonBlocks`.
