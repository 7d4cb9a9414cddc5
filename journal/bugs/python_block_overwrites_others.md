# A block of `local_tiles()` undid other ranks' fenced writes

**How it showed.** Each rank stored into one element of its tile under `local_tiles(write=True)`, and added to another element of its
neighbour's with `accumulate`. After the block the sums were gone. `access(write=True)` did the same.

**Cause.** The end of an access in a copy put all of it back. That had needed a failure or a remote part, until
[Python's accesses all became copies](python_tile_after_block.md). C forbids others to work on those bytes, but Python's documents say
only that stores count as writes.

**Fix.** `ferry_access_begin_copy` takes the size of an element. Only the elements that a store has changed are put back, shown to the
rank's own gets, or sent ahead of its atomics. A store of the value that the copy has already is no write.

**Test.** `test_local_tiles_put_back_only_what_was_stored`, in `Bindings.PythonArrays`;
`test_an_access_leaves_alone_what_it_did_not_store_to`, in `Bindings.Python`.

**Cost.** A Python block that writes needs a second copy of its range, a pass over both at its end, and 24 bytes for each run of changed
elements. Speed was not measured.

**Attack.** A reviewer who did not write it stored NaNs and zeros of both signs, and a million separate elements. It also compared 150
random series of nested blocks, stores, puts, sums, gets and atomics with a model, while another rank added to other elements. All
agreed. No node failed in those runs. What broke needs two ranks to write the same element during one block:

- A store [undid the other rank's atomics](python_store_undoes_atomics.md), which is mended.
- The block [did not see the other rank's fenced write](python_block_misses_a_store.md), which is mended.
