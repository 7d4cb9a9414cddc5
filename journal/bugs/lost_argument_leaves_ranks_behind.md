# An argument in lost memory took one rank out of a Python collective alone

**How it showed.** One rank passed `ferry.allreduce` a tile whose node had died, caught `Lost`, and went on. The other rank took its next
collective for this one. So two ranks that each passed 100 got 1,100, and no error. A view of lost memory did the same.

**Cause.** The argument was read before the collective was entered, and [that read can raise](python_block_hides_a_loss.md). So it was in
`agree`, `save`, `array`, `fill`, `assign` and the arithmetic of global arrays. Some of those also took a tile without letting it catch up.

**Fix.** The rank enters a collective that is refused everywhere, and then raises (`reading_arguments` in `job.py`). All those tiles catch up.

**Test.** `Bindings.PythonLossInAnArgument`.

**Cost.** The other ranks get `ArgumentError`, not `Lost`. They get it even if that rank then exits, where they used to go on without it. A read
that the program makes first still raises on its own rank alone, as in `allreduce(tile.sum())`.
[A view that is passed as `group=`](lost_group_leaves_ranks_behind.md) is refused. Speed was not measured.

**Attack.** A reviewer who did not write it ran 14 more expressions with a lost argument. One rank still left `view + a`, `view @ a`, `tile + a` and
`np.dot(tile, a)` alone, since the left operand read itself before the global array was asked. It now leaves that to the global array. The same happened with a
view as the shape for `zeros` or `alloc`, or as the count for `tasks`. Those are fixed too, and the test has them all.

A second reviewer ran 15,000 expressions with no fault, before and after those changes: operators among views, tiles, global arrays, numbers and SciPy's
matrices, also with a different kind on each rank. That found [one regression](remote_element_disagrees_with_its_number.md). A lost view as `tile=`,
`mirrored=` or `quantum=`, as an axis for `transpose`, or as the shape for `restore` still put the ranks out of step, so that a later `allreduce` added 100
to 200. As the shape for a group's `alloc`, it raised on one rank alone. Those are fixed, and in the test.

A third reviewer ran 2,300 calls on two ranks with no fault, before and after all of this: `zeros`, `array`, `copy`, `alloc`, `restore` and `transpose`,
with each option as Python's, NumPy's and ctypes' types and as a remote view, also in a different form on each rank. That found
[one regression](global_array_refuses_a_c_double_quantum.md). One more difference stays. A global array now reads a view that is passed as `mirrored=`
or `quantum=` before the ranks meet, as it always read its shape and tile. So another rank's write to that view needs a barrier before the call.
Tried without one, ranks that read different quanta got `ArgumentError`.
