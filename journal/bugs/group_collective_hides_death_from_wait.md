# A group's collective hid an outsider's death from a wait

**Who found it.** An independent test of signals. Reading found the refused call.

**How it showed.** A group's reduction gave `FERRY_OK` after a rank outside it had died. A wait for any sender then ignored that death. So it did after a
collective that was refused.

**Cause.** Every round advanced the count that waits took for reported.

**Fix.** Waits ask what a status, or `ferry_rank_failed`, has shown the program. [The news of failures](../news-of-failures.md) has the rule, and the options
that lost.

**Test.** `tests/stories/group_collective_hides_death_from_wait.sh`.

**Cost.** None.
