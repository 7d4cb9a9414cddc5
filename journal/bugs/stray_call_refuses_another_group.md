# A refused call counted against a group that it was not for

**How it showed.** Two ranks freed a segment of theirs twice, and both were refused. Then one was a timeout late for a group with a third
rank, which got `FERRY_ERR_ARGUMENT` for a right call. The other way round, a group still waited for ever for a refused member if the waiter
had made a mistake elsewhere, if the member went on to another group, or if its second try was part of a cycle of groups.

**Cause.** [The fix for refused members](group_waits_for_refused_member.md) only counted a rank's strays, and any collective cleared the
count. A second try that waited behind its stray's round was not seen as waiting.

**Fix.** A stray keeps what it tells of its group (`memory/ops/stray_calls.h`). A stale handle counts only for the group that it belonged
to, and outlasts the rounds of other groups. A malformed set counts only for groups that have one of the other ranks that it names, if it
names any. The search for cycles follows second tries.

**Test.** `faults.AGroup.WaitsForASlowMemberWhoseMistakeWasInAnotherGroup`, `DoesNotWaitForARefusedMemberWhateverOtherGroupsDo` and
`ThatWaitsForAMemberWhichIsTryingAgainElsewhereFails`.

**Cost.** A rank remembers its last 8 strays, and the groups of the last 256 segments that it freed with a group. Ranks 63 apart count as
one in a set. A malformed set that names only outsiders is now another group's, as a well-formed one would be. [Two cases
remain](stray_call_is_misread.md).

**Attack.** A reviewer who did not write it ran six kinds of malformed set, a stale handle, and one that was 300 segments old. Each time the
waiting member got `FERRY_ERR_ARGUMENT`. A slow member was rightly waited for after 20 strays of both, after 20 in another group, and when the
waiter had been in another group since their common mistake. Jobs of more than 63 ranks were not run.
