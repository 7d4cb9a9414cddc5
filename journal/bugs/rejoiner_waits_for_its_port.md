# A machine that rejoined waited for its old port, and did not say so

**How it showed.** `FolderWithEtcd.JobOutlivesMachineZeroWhoseMemberNeverReturns` failed once on a crowded machine. Machine 0 rejoined, but ran no
member of etcd within a minute, and said nothing. The log had not left etcd, which would have been announced.

**Cause.** A machine that rejoins needs the ports that it had before. While it is down, the system may give them to another job: on that machine,
4 of 900 free ports were taken within 5 s. The connections of such a job then barred the port for a minute after their end, because they lacked
`SO_REUSEADDR`. Taking the port on purpose gave the same output. That this is what happened in the one failure is inferred; 45 more runs did not fail.

**Fix.** A listener whose port the system chose gets that option too, so the port is free as soon as its job has ended. A machine that
must wait for its ports says so.

**Test.** `APort.CanBeHeldAsSoonAsAnotherJobHasDoneWithIt` and `Leaving.AMachineThatRejoinsSaysThatItsPortIsTakenAndWaitsForIt` fail without the fix.
The test that showed it is unchanged.

**Cost.** None. While a living process has one of the ports, the machine still runs no member, since the others call no new ports. `--port` avoids that.

**Attack.** A reviewer who did not write it read the fix, and ran both tests 12 times on two cores. Nothing broke.
