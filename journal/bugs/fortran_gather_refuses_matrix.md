# Fortran's gathers and scatters refused a matrix with one element for each address

**Found by** an independent test of b208ffd2.

**How it showed.** Twelve addresses and `values(3, 4)` gave `FERRY_ERR_ARGUMENT`, though `values(12)` and `values(3, 2, 2)` were served.

**Cause.** Values with one more dimension than the ranks were always taken for rows.

**Fix.** They are rows only if they have another number of elements than there are addresses. Rows of one element mean the same either way.

**Test.** `Bindings.FortranScatters`.

**Cost.** None.
