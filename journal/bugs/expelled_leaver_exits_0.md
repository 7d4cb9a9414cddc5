# A warned machine that was expelled exited with 0

**How it showed.** In the check, `long --seed 7202`. A warned machine was paused while it was leaving, and expelled. The job went on and lost
nothing, but that machine's launcher exited with 0 instead of 143. So did one whose node died after the warning, if it kept the log to the end,
and one whose ranks the warning had ended, if the job was over before it had left.

**Cause.** Only `Supervisor::leave_if_unneeded` gave 143. A launcher without nodes has two other ways out, which both take the job's status:
the job ends, or its member of etcd ends just after that function has looked.

**Fix.** The status is decided where all ways meet. A warned machine that has no survivor, or no node left in the job, gives the signal's status in place of 0.

**Test.** `Leaving.AMachineWhoseNodeDiesAfterAWarningHasLeft` and `AfterTheJob.AMachineWhoseRanksAWarningHasEndedHasLeft` fail without
the fix. The script that first showed the bug now passes.

**Cost.** None. A warned machine whose ranks and nodes stay until the job ends still gives the job's status.

**Attack.** A reviewer who did not write it read the fix and ran the launcher's tests, but tried no further case. It found nothing.
