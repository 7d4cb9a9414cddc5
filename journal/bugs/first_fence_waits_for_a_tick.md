# A job's first fence could wait for a sixteenth of a lease

**How it showed.** `Mutexes.ALockAfterAnUnlockThatTimedOutCanBeUnlocked` failed once in a full run: a fence with nothing to complete timed out. Its
lease is 10 minutes.

**Cause.** [The right to confirm](given_up_holders_confirm_lost_writes.md) was renewed only at ticks. One that came before the first
answer of the store took it away until the next.

**Fix.** It is renewed at every poll.

**Test.** `FirstFence.WaitsForNoTick` in the simulator, which fails without the fix. The mutex test shows it only by chance.

**Cost.** Not measured.
