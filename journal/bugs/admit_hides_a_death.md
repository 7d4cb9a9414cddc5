# An entry point in Python or Fortran hid a death

**How it showed.** A program shares out a step by rank, and the next entry point is its barrier. A rank dies with its share undone.
`ferry.admit`, and Fortran's `ferry_admit` without `stat`, took the library's one report and called again, which let the successor in.
So nothing was raised, no later barrier said anything, and `failed_ranks()` could be empty. The advice to end each step with a barrier did not
cover a death between that barrier and the entry point.

**Cause.** One call served two uses. Before a pool a death is no news that a program needs, and without one it is.

| Option | |
|---|---|
| Call once, and raise nothing | `failed_ranks()` is then right, but a program that relies on exceptions is still wrong in silence. |
| Leave the report to the next collective | The program has gone on with half a step by then, and blames the wrong one. |
| Raise only if a survivor has written since the last collective | Misses a step whose only writer has died. |
| **Always report, and give pools a form of their own** | Chosen: it guesses nothing. |

**Fix.** `ferry.admit` raises as `ferry.barrier` does, and a pool takes its entry point as `tasks(..., admit=items)`. Fortran stops unless it is
given `failed` or `stat`. Neither calls twice: a newcomer comes through the pool's door, or at the next step.

**Test.** `Entry.PythonShares` and `Entry.FortranShares`.
