# A member of a job's etcd sometimes could not listen

**How it showed.** Once, on a crowded machine, `Leaving.ASpareReplacesAMemberThatLeaves` failed. A member had ended as it began to listen, so the
job had one vote less than it should, and did not outlive the test's crash.

**Cause.** As far as the message shows, its port was taken. The launcher let go of the ports before etcd had started, just when
launchers and agents on the same host ask the system for free ones.

**Fix.** The launcher keeps the ports bound, without listening. etcd can listen there, but the system gives them to nobody else.

**Test.** None of its own, since it takes a race. Every test with a job's own etcd shows that a member can start on ports that are held.

**Cost.** Two descriptors.

**Attack.** A reviewer who did not write it only read the change, and found no fault.
