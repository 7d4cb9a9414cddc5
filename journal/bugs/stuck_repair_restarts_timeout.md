# Open: a repair that soon sticks gives a call another whole timeout

**How it showed.** In the check, all links lost their large packets for 28 s. Memory moved meanwhile, and gets and a flush failed after 9.5 s,
with a timeout of 6 s. In the script a get fails after 8.8 s, with one of 5 s. Their statuses were true.

**Cause.** A repair that advances is progress, and restarts the clock. Zeros and digests travel as small messages, so a repair does advance
until it comes to the first bytes that it must send. With no zeros in the memory, the script's get ends on time.

**What was tried.** Two changes were weighed, and neither was made. To leave a repair's opening messages out of the count would not help,
since here half of the memory is really copied. To stop the clock during a repair, and not restart it, would leave a call that has waited
long only a moment between two steps. It would then fail during repairs that are slow but sound, which the model rules out. When the last step
is made, nothing tells the two kinds apart.

**Test.** `tests/open/stuck_repair_restarts_timeout.sh`.
