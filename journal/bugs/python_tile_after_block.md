# A tile that was read after its block showed other memory

**How it showed.** A tile of `local_tiles()` was used after the block. Once a node had died, the program summed freed heap. An array
from `access()` had the same fault, and one from `in_place()` showed the next segment once its own was freed.

**Cause.** They were ndarrays over the library's memory, and nothing can take back the pointer of an ndarray or of its views.

**Fix.** An access from Python is always a copy that NumPy owns, begun by the new `ferry_access_begin_copy`. So the rank's own
transfers under it work as in C. An array from `in_place()` lies in a second mapping of the part. When the segment or the job ends, a
copy takes the place of those pages (`windows.py`). Either way the array is then read-only, and keeps its last values.

Raising if the memory is still referred to would not do, since a loop's variable always is.

**Test.** `test_an_array_keeps_its_values_after_its_block` and `test_an_array_in_place_keeps_its_values_after_its_segment`, in
`Bindings.Python`; `test_arrays_keep_their_values_after_their_job`, in `Bindings.PythonCommunicator`.

**Cost.** `access()` and `local_tiles()` are never in place, so a rank needs room for a copy of its tiles. Freeing a segment copies
each part that an array in place still refers to. One more function in `ferry.h`. Speed was not measured.

**Attack.** A reviewer who did not write it had other ranks add to a tile during its block. The copy's end
[undid their sums](python_block_overwrites_others.md), which is mended. The windows of `in_place()` were only read.
