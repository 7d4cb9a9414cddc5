# Newcomers forgot a failed rank's inexact sum

**Who found it.** An independent test of recorded histories.

**How it showed.** In an open pool, a rank took an exact sum out of its range, outside the pool's outputs, and died before its next fence. The other ranks
were replaced too. No call ever gave `FERRY_ERR_INEXACT`.

**Cause.** A rank asks the shards about the ranks that have failed since its last round. A newcomer began that count at its admission, though no round had dealt with the
deaths since the pool began.

**Fix.** After its first round, a newcomer that has joined a pool asks about every rank that has ever failed. The question names the pool's era, so older sums are not reported again.
A newcomer at an entry point asks nothing more: the others have just done so, and a warning of its own would give the ranks different statuses.

**Test.** `tests/stories/newcomers_forget_inexact_sum.sh`.

**Cost.** One request to each owner of exact sums, once for each such newcomer.
