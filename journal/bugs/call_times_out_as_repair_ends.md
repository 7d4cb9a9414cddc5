# A call that timed out just after a repair stopped its rank

**Found by** repeated runs of `tests/stories/fortran_stops_in_long_repair.sh`, which failed about once in six on one core. Its sixth timeout comes just as the repair ends.

**Cause.** A Fortran call without `stat`, or a watched task's call, is repeated if a repair may have crowded it out. That was judged only at the moment of the timeout.
A repair that had taken nearly all of the call's time, and had just ended, did not count. So the rank stopped, or the pool failed, with every node healthy.

**Fix.** A wait notes whether any memory was at risk while it lasted (`Deadline::has_seen_risk`).

**Cost.** Such a call that waits for a target that is not known to be silent can take one more timeout to give up, if a repair ended meanwhile.

**Test.** `tests/stories/call_times_out_as_repair_ends.sh`.

**Attack.** An independent test kept the target paused after the repair had ended. The get was repeated once and failed the pool after two timeouts, so the note of a repair does not outlast its attempt.
