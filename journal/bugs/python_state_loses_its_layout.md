# A newcomer's arrays were in another order, and its return ended the job

**Found by.** An independent test of the Python package.

**How it showed.** A matrix in Fortran order was in an entry point's state. The newcomer got it in C order, computed other last bits, and
all ranks were refused at the next collective.

**Cause.** `pack()` kept only the values. Gaps and reversed axes, as in `C[:, :nocc]` and `C[:, ::-1]`, change NumPy's order of summation
too. And two names for one array came back as two arrays.

**Fix.** `state.py` takes notes beside the values: each array's layout, and which objects are one. They follow a null, and the library
compares only what comes before that.

**What lost.** Letting `.npy` keep Fortran order covers only two layouts. It would also refuse a save whose ranks hold equal values in
different orders, as after one has computed a matrix and sent it round. A round to agree on the layout is not open to a newcomer.

**Test.** `stories.python_newcomer_gets_layouts`. `Bindings.PythonExchange` saves 300 random views twice, and compares their flags, order
and the bits of each sum.

**Cost.** The description has a new mark, which earlier versions refuse. Views of one buffer still come back with memory of their own.

**Attack.** An independent test let ranks differ in which items are one object, and [one rank's were forced on
all](python_state_joins_distinct_objects.md). A view with gaps now comes back with gaps, and a broadcast one read-only, where both were
plain arrays.
