# A save whose folder was renamed to save-0 passed for none

**Found by** an independent test of [the fix for renamed saves](partly_copied_save_passes_for_none.md).

**How it showed.** `ferry.load(missing_ok=True)` gave `None`.

**Cause.** The number 0 also stands for "no attempt", so nothing looked into that folder.

**Fix.** If there is no other save, a `save-0` with a save's files is an error, like any other renamed folder.

**Test.** The third case of `stories.partly_copied_save_passes_for_none`.

**Cost.** One more listing where there is no save.
