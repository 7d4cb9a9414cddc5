# A sum in a Python block, or under a read access, warned falsely

**How it showed.** What [sum_under_copy_warns_falsely](sum_under_copy_warns_falsely.md) left. An exact element holds 1e300, and the rank stores a small
value there and adds 1. The result was exact, but the flush gave `FERRY_ERR_INEXACT`: if the access was a Python block, or if a read access was open too.

**Cause.** The sum is worked out in the target and in every access, and any of them could warn, even one that lacks the store.

**Fix.** Only the place whose result stays may warn. That is a write access for the bytes that it counts as stored, and otherwise the target.
Both still do where a block's elements cut those of the sum in two, since the result may then be a mixture.

**Test.** `OnEveryPath.ASumInAnOwnCopyIsWarnedOnlyOfTheBytesThatStay` and `OnEveryPath.AnExactSumIsNotWarnedOfWhatOnlyAReadAccessHolds`.

**Cost.** An exact sum under a block is cut where its changed elements end. Speed was not measured.

**Attack.** A reviewer who did not write it read it for a sum whose result stays though neither side warns, and found none. Only the existing tests and the reproducers for sums and accesses were run.
Another ran 2,500 random Python blocks of stores and sums against a model: real and complex, strided, local and remote, with and without a read block.
Every value and every warning was right. An earlier build failed 12 of the first 500.
