# Fortran's ferry_alloc linked only with one underscore

**Found by** an independent test of the clients. Under `-fno-underscoring` or `-fsecond-underscore`, a program that calls `ferry_alloc` did not link. With the release it does.

**Cause.** To see an empty group, the call had become an external procedure without `bind(c)`. The caller's flags choose the symbol of such a one.

**Fix.** The library exports all three names. The call needs gfortran's own descriptor, so `bind(c)` was no way out.

**Cost.** Two more symbols.

**Test.** `tests/stories/fortran_alloc_needs_one_underscore.sh`.

**Attack, by an independent test.** Read the change and reran the finder's script; no find.
