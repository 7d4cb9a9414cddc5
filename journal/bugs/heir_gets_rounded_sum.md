# An heir got a rounded sum without `FERRY_ERR_INEXACT`

**Found by** the attack on [heirs' reads of partial sums](partial_sums_out_of_reach.md).

**How it showed.** With `FERRY_PHASE_EXACT=on`, a total left its range in the fold, and all ranks died before the end of the phase had returned. An heir got 2^53 for 2^53 + 1, with `FERRY_OK`.

**Cause.** The warning lived only in the ranks' rounds.

**Fix.** The get gives `FERRY_ERR_STATE`. While the slots exist, the key that says `staged` has a bit for a rounded total, so only that block is refused. Once they are freed, the record marks the whole segment, until its next phase or the next entry point. Nothing that lasts says whether the call has returned, so the mark also holds for a program that was told.

To leave a rounded total's key unmarked looked simpler. But once that total has gone home, an heir would add the slots to it again, and that sum may be back in range.

**Test.** `stories.heir_gets_no_rounded_sum`.

**Attack.** An independent test got 2^53 for 2^53 + 1 with the default settings too. The sum left its range at its home, and all ranks died before its writer's fence. The shards remember such sums, but not by segment, so to refuse gets would keep sound data from heirs.
Now `ferry_catch_up` asks the shards, as the survivors' next collective would have. It gives `FERRY_ERR_INEXACT` with the save, and every get still works: `stories.heir_hears_of_sum_rounded_at_home`.

It also confirmed that the mark outlasts its cause. A program that was told, and has put and fenced a new value, leaves its heirs a segment that they cannot read: `open.heir_is_refused_replaced_sum`. That takes `FERRY_PHASE_EXACT=on`, a sum out of range and the death of all ranks before the next entry point.

**A second reader** asked why the sum that is rounded at home only warns, where the fold's is refused. A survivor gets just that: the bytes with `FERRY_OK`, and one warning. An heir cannot miss it, since it comes with the save.
The shards know neither the segment nor the element, so a refusal must take all exact segments, from the last process that can read them. It stays a warning.

But the warning could be lost. If the state had lacked room, `ferry_catch_up` gave `FERRY_ERR_LOST` and never asked the shards, so the heir got 2^53 for 2^53 + 1 without a word.
Such an heir is now refused all exact segments, and still gets the others: `stories.heir_without_state_gets_rounded_sum`. So every heir is either warned or refused.
