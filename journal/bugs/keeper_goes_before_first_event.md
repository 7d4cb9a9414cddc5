# A job never began if its keeper went before the first event

**Found by** an independent test of the launcher.

**How it showed.** Machine 0 was killed just after its decision. The others waited, and then exited.

**Cause.** A launcher turned to the folder only if that had a log, or if it had events to put back.

**Fix.** Any of the first machines may begin the log in the folder, as long as the run's call is there. The link of the first batch decides between them, as for any other batch.
One that rejoins may not, since it cannot tell an empty folder from one that has lost the log.

**Test.** `stories.keeper_goes_before_first_event`.

**Attack.** An independent test paused the keeper instead, and woke it once a fifth machine had joined. The job ended well on the other four, and the keeper exited.
