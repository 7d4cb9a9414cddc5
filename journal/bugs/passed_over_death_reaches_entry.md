# One death ended a Python job at its next entry point

**Who found it.** Independent tests of groups, pools and arrivals. The last way was found by reading.

**How it showed.** Every rank got "the ranks made different collective calls" from `ferry.admit`: after a death inside a group's save, in a pool that one rank
had left early, or between `ferry.admit` and a pool that the newcomer then joined. And `tasks(admit=)` wiped out a death that an earlier call had carried on
through.

**Cause.** `has_untold_failure` made `admit` enter a barrier in place of the entry point. Its comment said that all ranks agree on it. But only a group's
members had set it, or only those whose pool had ended, and never a newcomer.

**Fix.** The flag is gone. Every rank enters `ferry_admit`, and one that has passed a death over warns in its first round. Fortran's pools hid deaths from the
entry point too, which an independent test of the clients showed with a wrong sum. They now pass them over likewise. A rank that dies and comes back within
one pool leaves no share undone, and is not reported: that would stop right programs, such as that of `Entry.Fortran`. [The news of
failures](../news-of-failures.md) has the rule, and the options that lost.

**Test.** `tests/stories/passed_over_death_reaches_entry.sh` has all four ways, `fortran_pool_hides_death_from_admit.sh` Fortran,
and `Entry.Mixed.Python` the kind.

**Cost.** An entry point that reports lets nobody in, so a newcomer may wait one step longer.
