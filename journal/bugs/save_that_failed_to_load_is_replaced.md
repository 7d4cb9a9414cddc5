# A save that had failed to load was replaced

**How it showed.** An independent test of the mended saves held back one part, as a copy that is still arriving does. `ferry.load` raised `DiskError`,
the program began afresh, and its first save deleted the real one, which by then was whole.

**Cause.** [A failed look counted](late_disk_behind_link_loses_its_save.md) only up to the manifest, or within `ferry_restore`. Python, and any program
with several segments, opens the save first and reads the parts afterwards.

**Fix.** A read that fails, or a restore that gives `FERRY_ERR_DISK`, takes the opening back. It counts again once the same call succeeds, or the save is
opened again. Demanding a new opening in every case was simpler, but would refuse a program that merely tries its read again. Demanding that every part
be read would refuse one that needs only some.

**Test.** `stories.save_that_failed_to_load_is_replaced`, which fails on `9c759a98`.

**Cost.** A program that does without a damaged part must open the save once more before it replaces it.

**Attack.** An independent test found that [another read could stand for the one that had failed](other_read_vouches_for_failed_one.md).
