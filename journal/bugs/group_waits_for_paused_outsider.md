# A group waited for a paused node that it had never used

**Who found it.** An independent test of groups.

**How it showed.** One outsider died and another was paused for 20 s. The next barrier of a group with exact sums took those 20 s.

**Cause.** After any failure, a rank with exact sums asked every shard of the job whether the failed rank had left an inexact one there.

**Fix.** It asks only about segments that it shares with the failed rank, and only their owners. If that rank is outside the group, it asks only the group's
members, and the job's next collective does the rest. Asking nobody in that case was tried first, and `GiveTheMembersOfAnotherGroupOneOutcome` missed its
warning. [The news of failures](../news-of-failures.md) has the rule, and the options that lost.

**Test.** `tests/stories/group_waits_for_paused_outsider.sh`.

**Cost.** An outsider's inexact sum in another outsider's memory is reported by the whole job's next collective, and not by a fence before it.
