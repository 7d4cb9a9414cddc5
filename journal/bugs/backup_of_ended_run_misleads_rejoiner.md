# A backup of an ended run misled a rejoiner

**Found by** an independent test of restores. `9c759a98` has it too.

**How it showed.** The folder was backed up during a job of a fixed size, and copied back during the next job of that name. `--rejoin` went to the job that had ended,
waited there for good, and advised to switch off the healthy machine that had the last copy.

**Cause.** A run that has ended has no files, so its successor neither marks it nor names it. Of two such runs the first in the listing won.

**Fix.** A call has the time of its decision. Marks and names still come first, and the clock decides only where the order of the listing did.
To ask each run's launchers would need no clock, but a paused job does not answer either. To refuse would shut out machines that the listing had let in.

**Test.** `stories.backup_of_ended_run_misleads_rejoiner`.

**Cost.** One number in the call. If the later job's machine 0 had a clock that was behind by more than the time between the two jobs, the ended one wins.

**Attack.** An independent test copied back backups of three ended runs, both over the folder and in place of it, and also for a job that may grow. Each of the two machines then crashed in turn, and came back to the living job every time. Clocks that differ were not tried.
