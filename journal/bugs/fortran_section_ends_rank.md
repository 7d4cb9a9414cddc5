# A Fortran section that ran backwards ended its rank when memory was short

**How it showed.** Under a limit on its memory, `call ferry_put(to, a(n:1:-1), stat=stat)` aborted the rank with `std::bad_alloc`. In C a transfer
without memory is refused.

**Cause.** The module lists such a section's elements, at 24 bytes each, in functions that may not throw. Reductions and reads of a save also pack
a section with gaps.

**Fix.** Those calls give `FERRY_ERR_NO_MEMORY`, and do nothing. A reduction has to be refused on every rank, which the module can only do with
`FERRY_ERR_ARGUMENT`.

**Test.** `Bindings.FortranWithoutMemory`.

**Cost.** None.

**Attack.** A reviewer who did not write it read it, and ran its test on two cores. Nothing was found. The refusal in `ferry_saved_read` was
not run.
