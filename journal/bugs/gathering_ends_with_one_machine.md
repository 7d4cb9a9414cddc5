# One machine's fault ends all that gather

**Found by** an independent test of the operator's side.

**How it showed.** A death before the start made the rest wait out `--start-timeout`. A cut of 3 s ended all with "two launchers were both given --machine 1". A warning to machine 0 ended those that waited in etcd.

**Cause.** Answers of the dead counted, a second meeting needed everybody from the first, a silent machine's number went before free ones, and every conflict was an error for all.

**Fix.** Machine 0 counts only those that answer, and a launcher whose number no longer fits starts over. The second meeting is gone, and a first machine that goes before its agents have joined is reported in the log. An answer that is no JSON is asked for again, and no longer ends the meeting. [The design](../who-belongs.md) has the options that lost.

**Test.** `stories.gathering_outlives_a_death`, `_a_cut` and `_a_warning`, `stories.job_starts_without_dead_first_machine`, and `Fleet` in the simulator.

**Cost.** A few seconds for each machine that goes. Machine 0 must reach the beacons of the first machines.
