# An error in a comparison took one rank out of `fill_tiles` alone

**How it showed.** The function given to `fill_tiles` called `np.array_equal` on a view that was too large for memory. Its rank left the call
without the others, so their collectives no longer matched. After one of ferry's own errors they did match, but the others got `ferry.Error` in place of
its class. And no such error could be pickled.

**Cause.** [Those errors pass `except Exception`](listed_handle_is_called_unequal.md), and the call caught only two of their classes by name.

**Fix.** They have a base in common, and carry the error that they stand for. That is what the call raises, and what a pickle holds.

**Test.** `test_an_error_from_a_comparison_reaches_every_rank` in `Bindings.PythonValues`.

**Cost.** None.

**Attack.** A reviewer who did not write it raised nine classes of error in such a comparison, on one rank of two. Both ranks raised each
time, and their next collective matched.
