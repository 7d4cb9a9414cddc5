# Halcyon gave up a checkpoint before it had a new one

**How it showed.** K12. `halcyon --save DIR` was run again without `--resume`. The disk filled up, and no checkpoint was
left.

**Cause.** The progress was overwritten before the new input was saved.

**Fix.** A job without `--resume` refuses a folder that has a checkpoint, or a damaged one, before it allocates anything.

**Test.** `HalcyonCheckpoint.IsNotOverwrittenByAJobThatDoesNotResume`.

**Cost.** To begin afresh, the user must remove the folder.

**Attack.** A reviewer who did not write it read the order of the saves, and ran the reproducer. Nothing came of it.
