# A fork hung in a program that stops its threads with signals

**How it showed.** The tester who attacked [the fix for nested forks](fork_within_fork_crashes_rank.md) found it, and that fix had caused it. With a garbage collector, a rank hung within
some hundred forks.

**Cause.** Signals stayed blocked while the fork waited for a lock of malloc's. Its holder had been stopped, until the forking thread would answer the collector's signal too.

**Fix.** Signals are blocked only within ferry's three handlers, which wait for nobody. A fork that comes between them has its own copies.

**Test.** `Lifetime.AThreadAnswersSignalsWhileItsForkWaits`.

**Cost.** A child that is forked more than three deep within other forks of one thread gets no copies.
