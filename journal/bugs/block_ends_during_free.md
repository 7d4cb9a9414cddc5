# A Python block that only read raised `BoundsError` if another thread was freeing its segment

**How it showed.** One thread ended a block of 16 MB while another called `free()`. In 72 of 120 tries the end raised `BoundsError`.

**Cause.** Such a block bars no free, and its end compares it with the part. The rank forgets a segment only at the end of the free, and the parts go
before that. The blocks of 6bee394d had a lock for this, which went with their catching up, and so did its test.

**Fix.** `ferry_free` tells the segment's blocks to compare nothing, and waits for the calls on them that have begun (`Accesses::Freeing`). If the free
is refused they own their bytes again.

We thought of taking `FERRY_ERR_BOUNDS` for "freed". But a get on the rank's own node could then read pages that are being given back, and find a conflict.
Making the end wait for the free would deadlock a program whose other ranks wait for that thread.

**Test.** `test_a_block_may_end_while_another_thread_frees_its_segment` and `test_a_block_still_owns_its_bytes_after_a_free_that_was_refused`, in
`Bindings.PythonBlocks`.
