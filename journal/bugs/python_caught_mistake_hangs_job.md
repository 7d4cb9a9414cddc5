# One rank's caught mistake hung the others

**Found by.** A review of the release, which listed it as a known issue.

**How it showed.** After `alloc()` without an argument, a float in a group, or a bad item in a save, the other ranks waited without limit.

**Cause.** Three mechanisms each guarded some lines against some classes of exception.

**Fix.** One decorator, in `bad_calls.py`, counts the library's collectives. If a call raises before the first, the rank enters a round that
is refused: in its group, in its segment's team, or in the job. A malformed group goes to the library, whose [rule for stray
calls](stray_call_is_misread.md) and its limits apply.

**What lost.** A longer list of exceptions: a program's `__array__` can raise anything.

**Test.** `Bindings.PythonAgreement`, with 36 mistakes.

**Cost.** The other ranks now always get `ArgumentError`, which is a `ValueError`.

**Attack.** An independent test caught a mistake in a collective inside a task, which ends the pool loudly, as before. The previous
version's Python tests and its documents' programs met no new hang.
