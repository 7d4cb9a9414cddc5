# A Fortran fence stopped its program between two repairs

**Found by** an independent test of [the one deadline](../one-deadline.md), which had brought it. Two ranks of seven stopped during a sound repair.

**Cause.** A fence waits for its writes, and then for the repair of memory written earlier. Only the last wait said why the call had timed out.
News of a repair is asked for after a quarter of a timeout, so a wait with less than that left took the target for silent. A watched task had the same trouble.

**Fix.** The call remembers that it has seen a repair advance. A target that is silent for a whole timeout still counts as that.
Excusing every short last wait lost: a thread behind another would again need two timeouts for a paused target.

**Cost.** A call that repeats itself, and meets a silent target right after a repair, makes one more attempt.

**Test.** `faults.OneClock.BlamesTheRepairThatLeftTheNextTooLittleTime`. The scene with a real narrow link passes too, but depends on timing.
