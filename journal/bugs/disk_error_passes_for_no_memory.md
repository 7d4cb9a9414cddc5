# An error of a save's disk passed for a lack of memory

**Found** by an independent test of saves on a faulty file system. It came with this version's listing of folders.

**How it showed.** With `EIO` or `ESTALE` from `stat`, saving and opening gave `FERRY_ERR_NO_MEMORY`, which a program that handles `FERRY_ERR_DISK` does not expect.

**Cause.** Any failure of `fdopendir` was taken for a lack of heap, but it calls `fstat` too.

**Fix.** Its error goes the way of all others. No other call in the saves' code throws `std::bad_alloc` without `ENOMEM`.

**Test.** `stories.disk_error_passes_for_no_memory`. **Cost.** None.

**Attack.** An independent test made each of the first six listings of a save or a restore fail on either rank, with five error numbers, by replacing `fdopendir`. Only `ENOMEM` gave `FERRY_ERR_NO_MEMORY`, and the others `FERRY_ERR_DISK`. The old save was whole after all 60 tries.

**A regression.** An older bug's reproducer then crashed a rank. Its `malloc` fails without setting `errno`, so the failure passed for none, and a null listing was read.
`errno` is now set beforehand, and the story has that case too.

**Attack.** A second independent test made each `malloc` of a save, a restore and an optional open fail in turn on either rank, without setting `errno`, once or from then on. In about 3,000 tries no rank crashed, no save passed for none, and the folder always had the save that the status said. A failed listing gave `FERRY_ERR_NO_MEMORY`.
