# A round that nobody was in used up a group's news of a failure

**How it showed.** Seed 10721223 of the simulator, with `SIM_CLOSE_GROUPS=1`. A member of a group died. The group's next collective left it
out, and gave `FERRY_OK` in place of `FERRY_ERR_RANKS_FAILED`. A collective of the whole job had reported the failure in between.

**Cause.** A query opens a group's round on a node whose members are elsewhere. In the seed, that query was a late one, about a series that
had been closed. It may as well come from a member that then dies. Once the survivors are in a round of the whole job, they all count as
refusing, and so the group's round finishes with no rank in it. It reported the failure, to nobody, and a group reports each only once.

**Fix.** A round's tally says whether any survivor has entered it. If none has, the root keeps the number of survivors as it was, and so the
next round reports the failure. Ignoring late queries was tried first. That mended the seed, but not the case of the member that dies.

**Test.** `Regression.LateQueryOfAClosedSeriesDoesNotUseUpTheNewsOfAFailure` and
`Regression.RoundThatOnlyAFailedRankEnteredDoesNotUseUpTheNewsOfItsFailure`, in the simulator. Without the fix each fails under all its 20 seeds.

**Cost.** The protocol has changed: one bit of a round's stamp now says this. Speed was not measured.

**Attack.** A reviewer who did not write it showed the bug in real jobs too: in both that were aimed at it, the old code told none of the group's four
survivors. With the fix, 160 jobs ran in which ranks were killed, half of them so aimed, and half at random among three overlapping groups.
Every collective gave the warning just when its group had lost a member since the last, and did so on all ranks. Whole nodes died only in the
simulator, where 4,000 further seeds with closed groups were clean. Both tests pass under ThreadSanitizer.
