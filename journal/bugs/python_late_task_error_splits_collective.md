# A `TaskError` that one rank heard late cut a collective in half

**How it showed.** A signal hid a pool's `TaskError` from one rank. Its next `zeros()` or `fill()` raised it, but after the first of that call's
collectives, and the other ranks went on to the second. Their calls no longer matched, and all got `ArgumentError`. An `allreduce` lost its result,
and a later pool that was right was said to have failed.

**Cause.** [The error was kept](python_interrupt_forgets_pool.md) like a warning, which comes after the work. But `TaskError` from a collective has always
said that it ended a pool and was not entered. A program could not tell which was meant.

**Fix.** A collective raises it before it is entered, so that the program calls it again, as on the ranks whose collective ended the pool.

**Test.** `test_a_pools_failure_that_one_rank_hears_late_cuts_no_collective_in_half`, in `Bindings.Python`.

**Cost.** One more Python call in each collective. Not measured.

**Attack.** A reviewer who did not write it hid the error from one, two or all of four ranks, in `close()` and in a barrier that ended the pool. Ten kinds of
collective followed, among them a product, a save, a pool and a barrier in a block. In all 60 cases every rank got `TaskError`, and then the right result.
