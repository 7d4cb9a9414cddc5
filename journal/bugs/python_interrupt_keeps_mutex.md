# An interruption left a mutex held, or a write access open

**How it showed.** A signal came while `with word.locked():` waited. Its exception was raised just after the mutex had been taken, so
the block never ran, and nobody unlocked. `lock()` and `access()` had the same gap.

**Cause.** Python runs a handler as soon as a call into C returns, before its status is stored or the `try` is entered.

**Fix.** The call is made inside the `try`, in a way that stores its status before any bytecode runs (`attempts.py`). The way out then
knows what to give back. It also finishes an attempt that had timed out, and goes on through one further interruption.

**Test.** `test_an_interruption_leaves_no_mutex_held_and_no_access_open`, in `Bindings.Python`.

**Cost.** While the mutex's node is silent, the exception waits for it. Speed was not measured.

**Attack.** A reviewer who did not write it read the fix and ran the reproducer, and found nothing. Two interruptions in a row were not
tried.
