# A sum under an access warned falsely

**How it showed.** No fault. An exact element holds 1e300. A rank opens it for writing, stores 0, accumulates 1, and ends the access. The result is 1
on every path. But in a private copy the flush gave `FERRY_ERR_INEXACT`, and in place `FERRY_OK`.

**Cause.** The accumulate also goes to the target, which lacks the store, and the target's warning counted.

**Fix.** The rank works the sum out in its copy anyway. The rows under that copy now travel as pieces of their own, whose warning it passes over.
The target still remembers it, since its sum is the one that stays if the rank dies in the access.

**Test.** `OnEveryPath.AnExactSumIsNotWarnedOfBytesThatHaveBeenStoredOver`.

**Cost.** One more piece where such a sum reaches beyond the access. Speed was not measured.

**Attack.** A reviewer who did not write it tried the same in the kind of access that Python's blocks are, and with a read access open as well.
Both warned: see [sum_in_block_warns_falsely](sum_in_block_warns_falsely.md).
