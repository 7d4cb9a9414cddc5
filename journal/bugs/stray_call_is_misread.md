# Open: stray call is misread

**How it showed.** K30's rest. A rank passes a malformed set that could have been meant for a group, but was not. It is then a timeout late
for that group, whose other members get `FERRY_ERR_ARGUMENT`. Its own right call counts for their next. And if a malformed set was meant for
a group of all the job's ranks, the others wait until that rank makes another collective.

**Cause.** A refused call returns at once, and has no place in the order of any group's calls. A member that has made a mistake and is slow
looks just like one that has made a mistake and has gone on. Rounds of the whole job cannot finish without a rank, since every rank counts
them.

**Fix.** None. [What a stray tells of its group](stray_call_refuses_another_group.md) is used already. Beyond that, each guess is wrong in
one of the two cases. What is left to try is to keep the refused call waiting, for its group or for a timeout.

**Test.** [`open.stray_call_is_misread`](../../tests/open/stray_call_is_misread.sh), which is expected to fail.
