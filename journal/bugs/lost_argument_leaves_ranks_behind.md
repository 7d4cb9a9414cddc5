# An argument in lost memory took one rank out of a Python collective alone

**How it showed.** One rank passed `ferry.allreduce` a tile whose node had died, caught `Lost`, and went on. The other rank took its next
collective for this one. So two ranks that each passed 100 got 1,100, and no error. A view of lost memory did the same.

**Cause.** The argument was read before the collective was entered, and [that read can raise](python_block_hides_a_loss.md). So it was in
`agree`, `save`, `array`, `fill`, `assign` and the arithmetic of global arrays. Some of those also took a tile without letting it catch up.

**Fix.** The rank enters a collective that is refused everywhere, and then raises (`reading_arguments` in `job.py`). All those tiles catch up.

**Test.** `Bindings.PythonLossInAnArgument`.

**Cost.** The other ranks get `ArgumentError`, not `Lost`. They get it even if that rank then exits, where they used to go on without it. A read
that comes before ferry's call still raises on its own rank alone, as in `allreduce(tile.sum())`, `np.dot(tile, a)` or `view + a`. Speed was not measured.
