# A lock gave up before any hold had lasted a timeout

**How it showed.** `check.local` failed in CI with one `needless-timeout`, in the tenth call of a rank. The start of that seed's job, without any fault, did the same in 2 of 60 runs.
In one, the holder's call began 3.8 ms after the waiter's, and the waiter gave up after 2.003 s of a timeout of 2 s.

**Causes.** There were three.

1. The timeout ran from the start of the call. The first attempt can be slow, and then finds a hold that began later.
2. A waiter saw a short hold, slept, and took a later hold of that rank for the same.
3. Waiters for a long hold sleep for up to 250 ms. Its rank could unlock, pause, and lock again before any had asked, and they then gave up on a mutex that had been free, or [with another rank](check_misses_unseen_change_of_hands.md).

**Fix.** A hold counts from the answer that first shows it. A slow first answer and new holds of the same rank together add at most a second, or half a timeout if that is less.
And after a hold of half a timeout or more, the rank's next `ferry_lock` of that mutex first rests for two of the longest naps. The word is as it was, and no request was added.

**Measured,** on 4 to 9 cores of a computer at a load of 100 to 300. In the first two rows four ranks kept a mutex for 1.1 s at a time, or in half of the jobs by chance for under 20 ms, with pauses of up to 50 ms and a timeout of 0.6 s.

| | Before | After |
|---|---|---|
| Locks that gave up, though no one hold covered a timeout of theirs | 286 of 3,527 | 0 of 3,246 |
| Holds that followed a long one of the same rank | 102 of 1,607 | 0 of 1,607 |
| Starts of that seed's job with an alarm | 2 of 60 | 0 of 60 |
| A lock and an unlock of unmirrored memory on the caller's node | 400 ns | 460 ns |

Afterwards `check.local` passed 7 times of 7, `check.machines` 5 of 5 and `check.arrivals` 8 of 8, with one or two jobs at a time. So few runs cannot show that an alarm of one run in fifty has gone.

The leeway and the rest have since [given way to marks](../marks-on-mutexes.md), and their tests with them.

**Tests.** `faults.AWaiter.CountsFrom*` and `faults.Mutexes.ARankThatKeptOneForLongLetsEveryWaiterAskBeforeItLocksAgain` fail without the fix.
In `ASecondHoldGivesAWaiterNoSecondTimeout` the waiter now nearly always gets in between. So `AWaiter.GivesNoSecondTimeoutToARankThatLocksAgainAndAgain` has the same limits, and swaps the word so that it cannot.

**Cost.** Two more readings of the clock. Behind a rank that locks again, giving up can take a second longer. A rank that keeps a mutex for 5 s and at once wants it again waits 0.5 s, with the default timeout, even if nobody else asks.

| Option that lost | Why |
|---|---|
| Counting from the first answer, however late | A lock behind a paused node could take two timeouts, which the rule `lock-timeout` forbids |
| A bit in the word for a rank that was away for long, which restarts the timeout | A rank that is merely preempted between its calls would give a second timeout |
| Resting after every hold | It would cost each loop around a mutex milliseconds |

**Watched pools.** No script of `check short` has a blackout. Three of its faults cut ranks off, wholly or for large packets, for longer than a timeout while they run on.
In one run each, the cuts of seeds 1 and 3 of `check.machines` struck after pool 2, and their next watched pools are 8 and 6. Seed 2's `expel_by_cut` struck just after watched pool 8, so it can meet one. Aimed at one, it raised no alarm in five jobs.
