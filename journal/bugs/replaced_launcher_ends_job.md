# A launcher that had been replaced ended the job

**How it showed.** An independent test of the operator's tools froze a machine, pressed Ctrl-C there, and replaced it. When it woke, it
ended the job everywhere, and removed the job's files.

**Cause.** The view took an `abort` from anybody. And a launcher counted the job as ended as soon as it had *sent* one, which is what allows
it to remove the files.

**Fix.** An abort names its launcher's term, and is void in any other. Only an abort that has taken effect in the log ends the job for its
sender.

**What lost.** To look at `is_replaced_` alone. A launcher that wakes reads its signals before the log, so it does not know yet. To void the
abort of any machine without ranks: Ctrl-C on the keeper of the log, whose nodes have died, must still end the job.

**Test.** `tests/stories/replaced_launcher_ends_job.sh`.

**Cost.** None.
