# A listing that failed passed for a removed log

**How it showed.** In a test, one `readdir` of the log's folder gave `EIO` just as a machine began to use it. A new keeper ended the job. Any other machine
turned to the keeper, as if the folder had no log.

**Cause.** The listing dropped its errors, and gave the names that it had so far.

**Fix.** `LogFiles::list` reports them, and the folder is tried again, as after any other failure.

**Test.** `store.FolderLog.ThatCannotBeListedIsNotTakenForRemoved`.

**Cost.** None.

**Attack.** A reviewer who did not write it read each use of the listing, and ran the test on two cores and under both sanitizers. Nothing broke.
