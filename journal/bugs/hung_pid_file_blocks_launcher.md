# A hung disk under `--pid-file` blocked the launcher

**How it showed.** While the file's `rename` hung, the launcher reaped nothing and reported no crash, so the other nodes waited for the dead one.

**Cause.** The launcher's one loop wrote the file.

**Fix.** A thread writes it, one write at a time. The loop waits 100 ms for each, so that scripts find the file as early as before.
What changes during a longer write is written by a later step. The launcher still waits for that disk once its job has ended,
since it removes the file then.

**Test.** `cli.HungPidFile.*`, with a preloaded `rename` that waits.

**Cost.** One more thread for a moment.
