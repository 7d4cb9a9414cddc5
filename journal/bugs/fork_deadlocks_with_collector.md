# A fork hung in a program that stops its threads with signals

**How it showed.** The tester who attacked [the fix for nested forks](fork_within_fork_crashes_rank.md) found it, and that fix had caused it. With a garbage collector, a rank hung within
some hundred forks.

**Cause.** Signals stayed blocked while the fork waited for a lock of malloc's. Its holder had been stopped, until the forking thread would answer the collector's signal too.

**Fix.** Signals are blocked only within ferry's three handlers, which wait for nobody. A fork that comes between them has its own copies.

**Test.** `Lifetime.AThreadAnswersSignalsWhileItsForkWaits`.

**Cost.** A child that is forked more than three deep within other forks of one thread gets no copies.

**Attack.** A tester who did not write it reran the script, also on two cores, and forked 3,000 times beside Boehm's collector, with its fork handlers on and off. Nothing hung. Forks nested one to six
deep, and forks in a timer's handler, left the rank's bytes right and leaked no memory; beyond three deep the child had no copy, as stated. The test fails without the fix. But the fix had let
[a new child's signal handler write to the rank's buffer](signal_in_new_child_writes_to_rank.md).
