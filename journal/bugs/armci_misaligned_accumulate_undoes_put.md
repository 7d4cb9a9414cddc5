# A misaligned accumulate of libarmci undid a put

**How it showed.** A tester of the clients found it. One rank kept adding 1 to a double at offset 4. Another put a larger value
there, fenced, and got back one from before its put. Global Arrays aligns its elements, so it takes a program on ARMCI itself.

**Cause.** ferry refuses a misaligned accumulate. So libarmci got the elements, added, and put them back, under a mutex that puts
do not take.

**Fix.** The target adds such elements, under the stripes that puts take too, and libarmci's mutexes are gone. It asks for that
through a private call (`lib/api/for_armci.h`), which marks the action as `misaligned`. Such an action is never merged or packed.
Only unmirrored memory takes it, since repairs and partial sums work in blocks and the element may lie in two.
`ferry_accumulate` refuses misaligned elements as before.

**What it does not change.** A put has no type, so a row of more than 256 KiB is cut at aligned offsets. A misaligned element at
such a cut is stored in two steps. Another rank's write between them leaves a mixture, be it an accumulate or a put. No choice of
cuts suits every alignment, and [the model](../../docs/model.md#order) promises wholeness only for aligned elements.
That [stays open](long_put_tears_misaligned_element.md).

**Test.** `NewerClients.MisalignedAccumulatesUndoNoPut` failed before. `ALongMisalignedRowIsAddedWhole` covers the cutting of an accumulate.

**Cost.** The protocol has a new version. A misaligned row takes one message instead of four round trips; speed was not measured.

**Attack.** A tester who did not write it made 2,000 rounds of accumulates from four ranks at random offsets, of every type and form,
800 of them under ASan and UBSan. All sums were right. A patched library then sent sanitized agents tens of thousands of such actions,
most with wrong flags, verbs, types, lengths or offsets, also into mirrored memory. Nothing crashed. Only the library keeps the flag
from mirrored memory; agents do not check that. The mixture at a cut is real: about 2 in 100 long puts that raced with accumulates left
a value that nobody wrote. The first test fails without the fix, and both passed five times on two cores under each MPI.
