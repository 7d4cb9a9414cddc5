# A repair that soon stuck gave a call another whole timeout

**How it showed.** In the check, all links lost their large packets for 28 s. Memory moved meanwhile, and gets and a flush failed after 9.5 s,
with a timeout of 6 s. In the script a get fails after 8.8 s, with one of 5 s. Their statuses were true.

**Cause.** A repair that advances is progress, and restarts the clock. Zeros and digests travel as small messages, so a repair does advance
until it comes to the first bytes that it must send. With no zeros in the memory, the script's get ends on time.

**What was tried.** Two changes were weighed, and neither was made. To leave a repair's opening messages out of the count would not help,
since here half of the memory is really copied. To stop the clock during a repair, and not restart it, would leave a call that has waited
long only a moment between two steps. It would then fail during repairs that are slow but sound, which the model rules out. When the last step
is made, nothing tells the two kinds apart.

A milder form was then built, in `Silence::extend`. A repair gave a call back only as much time as it had been advancing, and always left it
half a timeout between two steps. The script's get then failed after 6.3 s. But so did a get that should not have: its target was paused, with a
lease of 3 s, and the repair's large packets had a link of 550 kbit/s. The get succeeds after 5.8 s without the change, and with it gave
`FERRY_ERR_UNREACHABLE` after 5.1 s, though the repair was sound. That breaks "a repair that advances is progress", so the change was undone.
Up to that moment a rank sees the same in both runs: some quick steps, and then none.

**Fix.** The model was what was wrong. A repair now extends [no deadline](../one-deadline.md), and the get fails after 5.0 s.

**Test.** `faults.OneClock.RunsThroughARepairForAFenceButNotForABarrier`.

**Cost.** A call can time out during a sound repair, and must then be resumed.
