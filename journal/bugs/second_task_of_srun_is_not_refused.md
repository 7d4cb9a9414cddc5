# With `--meet-in`, a second task of `srun` on a machine was not refused

**How it showed.** By reading, and then with Slurm's variables set by hand. A launcher in a machine's second task ran a job of the same name as
the first. Depending on who came when, that makes a failed start, or a second job that removes the first one's folder.

**Cause.** The check for the wrong launcher was left out once an option said where the machines meet.

**Fix.** A launcher that takes its machine's number from Slurm is refused unless it is that machine's first task.

**Test.** `WrongLauncher.SrunWithASecondTaskOnAMachine` fails without the fix.

**Cost.** Separate jobs in the tasks of one step need `FERRY_SEPARATE_JOBS=on` here too.

**Attack.** A reviewer who did not write it read the fix and ran the launcher's tests, but tried no further case. It found nothing.
