# An interrupted Python collective hid an inexact sum, a loss or a failed rank

**How it showed.** A signal came during a fence or a barrier, and its handler raised. The call had met an inexact sum, and no later call
said so. Had it met a failed rank, the save that a program makes on such a signal replaced the last good one with half-done work.

**Cause.** The library gives those statuses once. Python runs the handler as soon as the call returns, before the status is stored.

**Fix.** The status is noted in the same step as the call (`_c.py`). If an exception follows, `Inexact` and `Lost` are kept for the next
fence or collective, and `RanksFailed` and `NotSaved` have the next save refused.

That covers a signal that comes at any time during the call. One in the few microseconds between its return and the raising of the
exception still takes that exception's place, as it may any other.

**Test.** `test_an_interruption_hides_no_inexact_sum`, in `Bindings.Python`; `Bindings.PythonInterruptedSurvival`.

**Cost.** One more Python call in each fence and collective. Not measured.

**Attack.** A reviewer who did not write it interrupted a pool's end, and the catching up that follows a collective. Both
[still hid a status](python_interrupt_forgets_pool.md).
