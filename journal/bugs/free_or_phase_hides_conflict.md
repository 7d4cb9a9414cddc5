# A free or a phase hid another rank's write from a Python block

**How it showed.** Under a block that only read, another rank put 5 and said so. The block's rank then freed the segment, or began a phase, and the block
ended. It had shown 0, and raised nothing.

**Cause.** The comparison was left out once the segment was gone or took only accumulates. So was the one that each collective makes, since it comes after.

**Fix.** In a phase the block is compared like any other, which deletes a condition. It may then find some of the phase's sums, which it would also do after
the phase. `free()` compares the segment's blocks first. A write that only the free itself has fenced is still not seen: the block counts as having ended
at the call.

**Test.** `test_neither_a_free_nor_a_phase_hides_an_earlier_write`, in `Bindings.PythonBlocks`.
