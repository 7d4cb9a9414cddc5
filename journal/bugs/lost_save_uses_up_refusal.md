# Half-done work replaced a save, because its refusal had been used up

**How it showed.** K4. A rank died with its work half done. The next save gave `FERRY_ERR_LOST` for some scratch memory, and
the one after it replaced the good checkpoint. A group's `FERRY_ERR_RANKS_FAILED` had the same effect, even for failures
outside the group.

**Cause.** A save that met a loss counted as having told of failed ranks. And a rank had one count of what it had been told,
and one flag for `ferry_refuse_next_save`, for the whole job and all groups.

**Fix.** Only `FERRY_ERR_RANKS_FAILED` and `FERRY_ERR_NOT_SAVED` count as telling, and only for the team whose call gave them
(`lib/node/failure_news.h`). A refusal that was asked for stays due for the whole job when a group has had it.

**Test.** `Saves.AreNotReplacedWhenALossOutranksTheFailedRanks`, which used to demand the bug;
`Saves.AreNotReplacedBecauseAGroupHasHeardOfItsOwnFailure`; `Saves.OfAGroupDoNotUseUpARefusalThatWasAskedFor`.

**Cost.** A program may get one more `FERRY_ERR_NOT_SAVED` for each team. A rank keeps a few words for each team that has
been told of a failure.

**Attack.** A reviewer who did not write it read how groups, held-over warnings and the Python and Fortran bindings tell of
failures, ran the reproducer, and found no way round. The replaced test is stricter than the old one. The history check no
longer excuses a save after a group has heard.
