# Waits that only a person could end did not say so

**How it showed.** Without a launcher, both holders of some memory lost power. The job waited for ever, and nothing named
`ferry drain --gone`. A job of one node with a stuck lane waited without a word. So did a launcher without nodes, once all other
machines had lost power.

**Cause.** Only a launcher gave that advice, and only if the node had had a last copy when it was first missed.

**Fix.** Agents give it, for as long as it holds (`agent/absences.h`). One whose lane is stuck says how to end it, and so does
such a launcher.

**Test.** `lifetimes.unlaunched_cuts.holders`, `lifetimes.last_holders.idle` and
`faults.HalfFailure.AStuckLaneThatTheJobMustWaitForIsNamed`.

**Cost.** Each agent that misses such a node prints a line.

**Attack.** A reviewer who did not write it read it, and ran `lifetimes.unlaunched_cuts.holders`. They found no fault.
