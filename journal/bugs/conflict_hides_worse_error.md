# `Conflict` took the place of Ctrl-C, an exit or a loss

**How it showed.** A block with a conflict raised `Conflict` whatever else had happened. So a loop that tries again after `Conflict` swallowed
`KeyboardInterrupt`, `sys.exit(3)` and `Lost`. A rank with two parts in `local_tiles()`, one lost and one in conflict, gave all ranks `Conflict`. So did a part that
was lost after its conflict had been found, though `Conflict` says that the other rank's writes are kept.

**Cause.** The end raised from a `finally`. And after a conflict the library asks the target nothing more, so it never met the loss.

**Fix.** Those errors and `GaveUp` pass, and the conflict is logged. The end of a block with a conflict looks whether its part is lost. Any other exception still
gives way to `Conflict`, with itself as the context: whoever caught it would take the stores for made. So does `sys.exit(0)`, which would pass for a success.

**Test.** `test_a_conflict_hides_no_order_to_stop_and_no_loss`, in `Bindings.PythonBlocks`; `Bindings.PythonBlocksInALoss`.
