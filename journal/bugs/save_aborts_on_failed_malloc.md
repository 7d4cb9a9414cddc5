# A failed allocation in a save aborted its rank

**How it showed.** One small `malloc` failed in `ferry_save` or `ferry_restore`, and the rank died of SIGABRT.

**Cause.** `std::filesystem::directory_iterator` allocates inside a `noexcept` function. Other failed allocations took a rank out of
the call alone, or gave `FERRY_ERR_NO_MEMORY` after the new save had replaced the old.

**Fix.** Folders are listed with `readdir`. A step and its verdict need no heap, nor does anything after the manifest's rename or after
the last round of a restore. A restore that is refused for lack of heap frees its segment on every rank.

**Test.** `AFailedAllocation.SpoilsNoSave` and `SpoilsNoRestore`.

**Cost.** None known; not measured.

**Attack.** A reviewer who did not write it read the rounds of a save and of a restore in `api/saves.cpp`, and reran the sweeps. Nothing
came of it.
