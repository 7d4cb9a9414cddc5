# A newcomer's first collective left dead ranks out in silence

**Who found it.** The simulator, with `--returns --seed 6227009`. Reading found the group.

**How it showed.** All who knew a round's outcome died just after a newcomer was admitted. The round was decided afresh, and reported them to the older
survivor. The newcomer's first round then gave no warning. Likewise a group of only newcomers never heard of a member that had died before they came.

**Cause.** The agent took the last outcome's count for what each of its ranks had been told, though the newcomer had not been in that round.

**Fix.** Each rank brings its own count. If no member of a group knows what the group has been told, it is told whom it lacks. [The news of
failures](../news-of-failures.md) has the rule, and the options that lost.

**Test.** `sim.newcomer_after_round_decided_afresh` runs that seed, whose course may drift as the protocol changes.
`tests/stories/newcomers_group_hides_earlier_death.sh` has the group.

**Cost.** In that rare case the older survivors hear of a death twice, since all ranks get one status.
