# Machines with different protocols were not refused

**How it showed.** A tester of the operator's tools found it. Machines with `fb4f3ef` and with a later build started a job together. They then
expelled each other as silent, or read different views from one log and hung.

**Cause.** Launchers compared only the version of ferry (`Plan::shape`), which was the same in both builds.

**Fix.** They compare the version of the protocol too, when they meet and when one rejoins. Earlier builds compare the same text.

**Test.** `Machines.MustAgreeOnTheProtocol` shows that it is in that text. The tester's script ran the two builds.

**Cost.** None.

**Attack.** A tester who did not write it ran the two builds again, and the job was refused. Two machines with one build ran it. A rejoin
across builds was not tried. The test fails without the fix.
