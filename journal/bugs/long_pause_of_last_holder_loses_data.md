# A long pause of a last holder lost its data

**How it showed.** Both holders of a fenced word were stopped for more than ten times `FERRY_EXPEL`. Both were expelled, and the
word was lost. Without a launcher, as long a pause of node 0's agent ended the job.

**Cause.** A node that answered neither pings nor the log was taken for one that had lost power. But the kernel of a paused
process still holds its connections open, and accepts new ones.

**Fix.** Time does not count against a last holder while the conductor's connection to it is established. An agent without a
launcher dials the store once more before it gives up, and waits on if that call is accepted.

The first half has since given way to a simpler rule: [no silence ends a last holder](long_cut_of_last_holders.md).

**Test.** `faults.Pause.OfBothHoldersLosesNothingHoweverLongItLasts`, `lifetimes.Unlaunched.TheyWaitForItHoweverLongThePauseLasts`,
and the simulator's `Expelling.ALastHolderThatIsOnlyPausedIsNeverTakenForDead`.

**Cost.** A job waits for such a node until it is resumed or killed.

**Attack.** A reviewer who did not write it read the change, and ran 3,000 new seeds of the simulator with `--machines`. No shard was lost.
