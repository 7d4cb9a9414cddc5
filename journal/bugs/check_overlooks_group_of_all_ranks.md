# The check overlooked a death's report by a group of all ranks

**Found by** a long run of the check, in seed 450015 of `arrivals`.

**How it showed.** The rule `unreported` blamed a collective that gave `FERRY_OK` after a death.

**Cause.** The dice had put all ranks in one group, and its allreduce had reported the death. Such a group is the whole job, and shares its series, as
[the model](../../docs/model.md) says. The rules left all groups out of that series. The job of `check.arrivals` has such a group in step 18, about when its last fault strikes, so that test could fail by chance.

**Fix.** The rules take such a group's call for a collective of the job. It must report the death, the next one must not do so again, and the dead rank's writes must have stopped by then.

**Test.** `test_a_group_of_all_ranks_reports_a_death_in_the_jobs_place`, in `check.rules`.

**Attack.** An independent test agreed that the old rule was wrong by the documents, on the release too. Of 30,976 made-up histories, 8 faulty ones that the old rule had flagged by accident passed the new one:
such a group left out a life that the next collective counted again. The rule about counting now sees those groups too, which flags all 8.

**Attack.** An independent test found that the release also gives `FERRY_ERR_RANKS_FAILED` from such a group and then `FERRY_OK` from a barrier. Of 169 right histories that it made up, the old rules blamed 36 and the new ones none. But the new ones passed 8 faulty histories that the old ones had blamed, in which such a group left out a life that was later counted again. `check_counting` now sees those groups, and none passes. Two real runs, with five such groups, broke no rule.
