# The fault tests ignored what a rank's other threads found

**How it showed.** A new test printed that an expectation had failed, and passed.

**Cause.** A rank reported only the failures of the thread that ran the step.

**Fix.** It reports those of all its threads, while a step runs (`Job::serve`). No test was hiding a failure.

**Test.** `OneClock.ForAThreadBehindAWriteThatWaitsForAnotherShard`, whose expectations are in other threads, now fails on the library as it
was before [its fix](waiter_watches_wrong_shard.md).

**Cost.** None.

**Attack.** A reviewer who did not write it read the change, which only makes the rig stricter, and ran the tests `OneClock.*`. A thread that
fails between two steps is still not heard.
