# Beyond 4,096 groups, an old death was reported again

**Who found it.** An independent test of groups.

**How it showed.** Of 4,200 groups that lacked one rank, many reported it twice.

**Cause.** The agents remembered who had been told, in a list that had to be bounded.

**Fix.** Each rank remembers for its own groups, and the agents remember nothing. [The news of failures](../news-of-failures.md) has the rule, and the options
that lost.

**Test.** `tests/stories/many_groups_report_old_death_again.sh`.

**Cost.** One entry in the rank's heap for each of its groups that has been told of a failure.
