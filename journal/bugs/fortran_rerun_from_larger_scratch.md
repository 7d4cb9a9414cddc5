# A pool failed if a task was run again from a larger scratch array

**How it showed.** Each Fortran task added `work(1:n, 1:n, 1:n)`. The rank that crashed had a scratch array of just that size, and the one that
ran its task again a larger one. The pool ended with `FERRY_ERR_TASK`.

**Cause.** Receipts number and hash a task's pieces, and those were cut from the shape that the caller gave. The module joins axes that continue each
other on both sides, so the local strides decided on that shape. [An earlier fix](repeat_with_other_local_stride.md) made up for that in the first dimension
only. The same went for a section that runs backwards, which becomes a vector, and in C for dimensions in another order, a vector that is cut where its
buffers end, and a contiguous call in place of a strided one.

**Fix.** Before it is cut, an accumulate into an output is described in the one way that follows from its bytes in the target (`lib/tasks/canonical_patch.h`).

| Option | Why, or why not |
|---|---|
| The module joins axes by the target alone | It leaves C, and Fortran's vectors. |
| A hash that does not depend on the pieces | The runs would be found equal, but a receipt says which *pieces* have counted. |
| Always a sorted list of rows | Simplest. But a tile of three dimensions with short rows would send a description for each row, and be copied. |
| **One row, or else the shape of fewest dimensions, or else a list** | A shape whose dimensions nest is put in that form by sorting at most seven strides, and is not copied if the buffer fits. Anything else goes through a sorted list. |

A call that adds to a byte twice keeps its order, since that decides how a serial sum rounds. Its runs must have the same order.

**Test.** `RunsOfATask.MayLayOutTheirTermsInAnyWay` gives 300 random patches three random descriptions each. `Bindings.FortranRerun` has the crash, and
`test_a_run_may_add_from_any_layout` has Python.

**Cost.** A vector accumulate into an output is copied once more, and sorted unless it ascends. A contiguous one costs nothing.
