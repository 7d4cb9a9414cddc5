# A short cut at the job's end had a rank killed

**How it showed.** A machine was cut off for 14 s just after its rank had finalised. The others ended and took the log with them. Its launcher
later killed the rank, which was still writing its results.

**Cause.** The keepers of the log waited only 10 s for the others.

**Fix.** None of its own. The case has passed since the keepers wait for every machine's [last word](failed_rank_exit_0_elsewhere.md).

**Test.** `lifetimes.late_cut`. With the code at `fb4f3ef` it fails, since the keeper of the log has left before the cut heals.

**Cost.** None beyond that fix.

**Attack.** A reviewer who did not write it cut off machine 0 instead, cut off all three, paused the machine, ran two machines, and left out `--survive`.
Each time the rank wrote its results, and every launcher gave 0. After a cut of six times `FERRY_EXPEL` the rank still wrote them, though the
other launchers had given it up, and said that it did not survive.
