# A machine that was cut off during a move of the log never found it again

**How it showed.** A machine was cut off for half of `FERRY_EXPEL`. Meanwhile the keeper was warned, passed the log on, and was taken away.
The machine called the old keeper until it gave up, and lost its ranks.

**Cause.** A launcher learnt of a move only from the store that the log had left.

**Fix.** While the log does not answer, the launcher reads the meeting's decision again, from a thread. If that names a later keeper, it
goes on there from the last event that it has. That keeper has the whole log, so the launcher then meets each move in its place.

**Test.** `launcher.Leaving.ALauncherThatMissedAMoveFindsTheLogInTheFolder`.

**Cost.** One read of the shared folder a second for each machine, while the log is silent.

**Attack.** A reviewer who did not write it read the change and ran its test, and found no fault. No other case was run.
