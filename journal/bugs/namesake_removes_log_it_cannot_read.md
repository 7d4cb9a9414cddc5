# A namesake removed a living job's log that it could not read

**Found by** an independent test of upgrades. It is a gap in [an earlier fix](namesake_removes_living_jobs_files.md).

**How it showed.** A job of `9c759a98` went on after its keeper's machine had crashed. That machine came back upgraded, and began a job of the same name. The first job lost its log, and ended.

**Cause.** The launchers of an earlier run are found in its log. Batches that could not be read were skipped, and those of that release have another trailer. So only the dead keeper was asked. An error of the disk would have done the same.

**Fix.** A log that cannot be listed or read is no evidence that its job has ended, so its files stay.

**Test.** `stories.namesake_removes_log_it_cannot_read`. The case with the real release passes too.

**Cost.** What a killed job of that release has left in the folder stays until it is removed by hand.

**Attack.** An independent test read the change and repeated the story, which passed 9 times on a loaded host and failed without the fix. It tried no other damage.
