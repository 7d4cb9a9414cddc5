# Open: stray call is misread

**How it showed.** K30's rest. A rank passes a malformed set that could have been meant for a group, but was not. It is then a timeout late
for that group, whose other members get `FERRY_ERR_ARGUMENT`. Its own right call counts for their next. And if a malformed set was meant for
a group of all the job's ranks, the others wait until that rank makes another collective.

**Cause.** A refused call returns at once, and has no place in the order of any group's calls. A member that has made a mistake and is slow
looks just like one that has made a mistake and has gone on. Rounds of the whole job cannot finish without a rank, since every rank counts
them.

**Fix.** In part. A malformed set that names every rank, such as one with a rank twice, now meets the whole job and refuses the call there,
as a bad handle does. One that leaves a rank out still cannot: it may have been meant for a smaller group, and would then put the job's
collectives out of step.

The first case cannot be mended. Its calls are the very ones of [the member that had gone on](group_waits_for_refused_member.md), until
the moment at which the others must either return or go on waiting. To keep the refused call waiting for its group does not help, since it
would then refuse the same right call, only sooner.

**Test.** `faults.AGroup.OfAllRanksDoesNotWaitForAMemberWhoseSetHasOneTooMany`. For what is left,
[`open.stray_call_is_misread`](../../tests/open/stray_call_is_misread.sh), which is expected to fail.

**Cost.** A call with such a set no longer returns before the other ranks have made theirs.

**Attack.** A reviewer who did not write it read the fix for a set that names every rank, and reran the script of the member that had gone on, which
still passes.
