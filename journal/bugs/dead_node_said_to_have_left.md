# A launcher said of a node that had died that it had left

**How it showed.** `Folder.TheLogStaysForAMachineThatHasYetToHearThatNobodySurvived` failed once on a crowded machine. It waited for
"node 0 has died", and the launcher had said "node 0 has left".

**Cause.** A launcher notes what the others have announced as soon as a batch of events comes, and then goes through the batch. A machine's last
word, that the job has ended there, counted as leaving. So a death in the same batch was put down to a warning.

**Fix.** Only the announcement of a warning counts for these messages.

**Test.** `Folder.ANodeThatHasDiedIsNotSaidToHaveLeft` fails without the fix.

**Cost.** None.

**Attack.** A reviewer who did not write it read the fix and ran the launcher's tests, but tried no further case. It found nothing.
