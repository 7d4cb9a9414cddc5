# A stride that is not used failed a pool

**How it showed.** A task adds one row with `ferry_accumulate_strided`. A get times out, so its thread runs it again. The second run has another
value in the stride whose count is 1, as it may if that is left uninitialised. The pool ended with `FERRY_ERR_TASK`.

**Cause.** The hash by which a thread compares its runs took in every stride, though `ferry.h` says that such a one is not used.

**Fix.** It is left out, on both sides of the shape.

**Test.** `TaskInAPause.MayDifferInAStrideThatIsNotUsed`.

**Cost.** None.

**Attack.** A reviewer who did not write it only read its test and the comparison of runs, and found nothing.
