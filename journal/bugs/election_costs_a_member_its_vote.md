# An election costs a healthy member its vote

**How it showed.** `Leaving.EtcdOutlivesThreeCrashesInTurnOnFiveMachines` failed in 4 of 60 runs on a loaded machine. After the leader's machine had
crashed, a healthy member of etcd was removed along with the dead one.

**Cause.** RollCall (launcher/roll_call.cpp) calls all members at once. Those that it reached during the election failed, and one that it
reached just after answered. So etcd seemed sound, and the others seemed silent.

**Fix.** Once one member has answered, a member that should have done so is called again, for a second, before it counts as silent.

**Test.** `StandIn.AMemberThatFailsDuringAnElectionIsNotSilent`, in which the test plays the members. The test above shows it only now and then.

**Cost.** A roll call takes about 1.5 s longer for each member that is really silent.

**Attack.** A reviewer who did not write it wrote the test that plays the members, and saw it fail without the fix. Read and not run: a second
election that begins within the same roll call could still [make a member seem silent](second_election_silences_members.md).
