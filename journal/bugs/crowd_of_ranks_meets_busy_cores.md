# The test of a crowded mutex failed beside other load

**Found by** a full run of the tests beside builds, and twice more on three shared cores.

**How it showed.** `behaviour.crowd_of_ranks` counted 27 requests a turn, where it allows 24. It took 20 s in place of 2.

**Cause.** Waiters poll, so their requests grow with the time that a turn takes. That is [an open bug](../../tests/open/slow_mutex_is_asked_for_more_often.sh) with a test of its own. This test is about the number of
rivals, and says that it needs free cores. But its 160 ranks were booked at their average of four.

We suspected the new marks. The same loop by turns, beside builds, made 7.3 to 9.0 requests a turn on 32 cores, and `b208ffd2` 9.1 to 12.0. On two cores it was 10.8 to 13.2, against 11.7 to 14.7.

**Change.** It runs alone. Its limit and its load are as they were. That mends nothing in the product, which needs a queue of waiters.
