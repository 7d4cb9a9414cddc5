# A replaced save stayed on the disk

**How it showed.** The first rank died in a save's last step. The earlier save kept its room, and an open handle still read
it.

**Cause.** Removing the earlier save was the one step that was not dealt again.

**Fix.** `Steps::by_first` repeats it until no rank has failed in it.

**Test.** `Checkpoints.AreWholeAfterACrashAtEachStep` now also demands that the earlier save has gone.

**Cost.** None without a failure.

**Attack.** A reviewer who did not write it only read it, and found nothing.
