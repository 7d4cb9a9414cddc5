# `Generator.permuted(tile, out=tile)` raised `TypeError`

**How it showed.** A tile of a block that writes could no longer be shuffled in place: "out must be a numpy array".

**Cause.** Such a tile is now [of a subclass](python_block_misses_write_behind_message.md), and this method demands exactly an ndarray. It has no hook.

**Fix.** The first block that writes wraps the method. A block's array catches up and goes in as a plain view. Every other array goes in as it is.

**Test.** `test_a_block_sees_what_was_written_before_a_message`, in `Bindings.Python`.

**Cost.** A second method of NumPy's is replaced for the whole process, in CPython only. A reference to it that was taken before the first block is
still NumPy's own. Tried with NumPy 1 only.

**Attack.** A reviewer who did not write it ran 38 uses of the method on ordinary arrays, before and after the wrapping: with subclasses, threads, pickles,
a process pool and wrong arguments. [Deep copies drew other numbers](python_permuted_is_copied_with_its_generator.md), two messages differed, and an earlier
reference was no longer equal. All 38 now agree, also if two threads have each wrapped it. A block, its rows and its transpose are shuffled as an ndarray's.
