# A wait took its sender for dead when another rank died

**Found by** an independent test that recorded histories with signals and newcomers.

**How it showed.** A newcomer was killed before its admission, and the next one got in. Any time later, a wait for that rank gave `FERRY_ERR_DEAD_RANK` when
some other rank died.

**Cause.** A wait watched the count of its sender's ended processes. That includes those that never got in, and is published only with a failure. So it jumped at the next one.

**Fix.** A wait watches the sender's last failure, which counts only processes that were in the job. Publishing the count at every event was the other way, but a
death that is no failure should not end a wait in the first place.

**Test.** `stories.wait_ignores_death_of_waiting_newcomer`.

**Cost.** None.
