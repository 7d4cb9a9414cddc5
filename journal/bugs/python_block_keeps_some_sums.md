# A Python block dropped some of the other ranks' fenced sums

**How it showed.** Inside `local_tiles(write=True)` each rank cleared its tiles. After a barrier every rank added 1 everywhere. An element that had
been 0 ended with all the terms, and any other with its holder's alone. No fault was needed.

**Cause.** A store was found by comparing. One that changed the value was put back over the sums, and one that did not was no write at all.

**Fix.** [A block owns its bytes.](../python-blocks.md) The program gets `Conflict` on every rank, and all the sums are kept.

**Test.** `test_tiles_that_were_cleared_and_added_to_raise_whatever_they_held`, in `Bindings.PythonBlocks`.
