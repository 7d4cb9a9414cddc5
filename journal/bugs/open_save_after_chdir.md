# An open save could not be read after chdir

**How it showed.** K46. A save was opened by a relative path. After `chdir` every read gave `FERRY_ERR_DISK`.

**Cause.** Each read resolved the path again.

**Fix.** `SaveFolder` makes the path absolute, unless the working folder cannot be reached by its name.

**Test.** `Checkpoints.StayOpenWhenTheProgramChangesItsFolder`.

**Cost.** Messages name the whole path.

**Attack.** A reviewer who did not write it only read it, and found nothing.
