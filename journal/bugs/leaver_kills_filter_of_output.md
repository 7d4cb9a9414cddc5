# A machine that left in good order killed the filters of its ranks' output

**How it showed.** A rank's output went through a filter that outlived the warning. The machine left as soon as the rank had gone, and what the
filter had not yet written was lost, without a message.

**Cause.** A launcher waited for what the ranks had left running only at the end of the job.

**Fix.** It waits in the same way before it leaves.

**Test.** `Leaving.AFilterOfTheOutputMayFinishFirst` fails without the fix.

**Cost.** Such a machine may stay 10 s longer, or 10 minutes for a filter. Its memory has moved by then, and a second SIGTERM ends it at once.

**Attack.** A reviewer who did not write it read the fix and ran the launcher's tests, but tried no further case. It found nothing.
