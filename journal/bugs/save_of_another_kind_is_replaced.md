# A save that `ferry.load` had refused was replaced

**How it showed.** An independent test of upgrades left it as a lead. `ferry.load` raises `ValueError` for the save of a bare segment. A program that then began afresh replaced that save.

**Cause.** [The guard](save_that_failed_to_load_is_replaced.md) was set only for three kinds of exception.

**Fix.** Any exception sets it.

**Test.** `stories.save_of_another_kind_is_replaced`.

**Cost.** None.

**Another independent test.** A later job was refused twice, could save elsewhere, and could replace the save after a restore. A failed restore of a dict guards it too.
