# A collective that was done raised `NoMemory` on one rank

**How it showed.** A reviewer read it in the [fix that lets blocks catch up](python_block_misses_a_store.md). If there was no heap to
fetch the block with, a barrier that had ended raised `NoMemory`, which means "refused, on every rank". The rank would enter it again, alone.

**Cause.** The refusal of the catching up was raised in the name of the collective.

**Fix.** The catching up is tried again, as after a timeout, and raises `GaveUp` after `FERRY_GIVE_UP`.

**Test.** `test_a_block_without_memory_to_catch_up_has_no_collective_refused`, in `Bindings.Python`; `SpoilsNoOwnCopy`, in `faults`.

**Cost.** A rank without heap waits there. Speed was not measured.

**Attack.** A reviewer who did not write it only read it. A step that is tried again finds the earlier steps equal, and changes nothing there.
