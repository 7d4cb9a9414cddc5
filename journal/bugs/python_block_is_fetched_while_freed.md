# A Python block got wrong values when its segment was freed

**How it showed.** One thread computed on a block that reads, and made small gets from another segment. The main thread freed the block's segment,
which is allowed. Now and then the block's elements changed, and stayed wrong.

**Cause.** A small get makes every open block catch up. That is a get which the program never made, and no call may overlap the freeing of its
segment.

**Fix.** `free()` and `finalize()` wait for such a get, and until they return the blocks concerned fetch nothing (`catching_up.py`).

**Test.** `test_a_segment_is_not_freed_while_its_block_is_fetched` and `test_a_block_is_not_fetched_while_its_segment_is_freed`, in
`Bindings.Python`. The second is a race, and failed in one run of four.

**Cost.** One lock for each block. Speed was not measured.

**Attack.** A reviewer who did not write it had a thread read two blocks while their segment was sealed and unsealed, and went in and out of
a phase, 100 times. Blocks were also read in a forked process and after the job's end. All values were right.
