# One failed read deletes a running job

**Found by** reading, and then an independent test of the operator's side.

**How it showed.** Machine 0 was started again without `--rejoin`, and one read in the folder failed. The job lost its log, and ended.

**Cause.** Calling a new run removed every run whose decision could not be read.

**Fix.** It now removes nothing, and only marks the other runs as earlier. Telling errors from missing files would still have raced with a decision that was just being written. A look at badges that fails is an error, and never an empty place.

**Test.** `stories.failed_read_deletes_no_job`.

**Cost.** What a killed meeting leaves stays until a job of that name has started.
