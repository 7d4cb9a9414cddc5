# Writes to lost memory kept every newcomer out

**Found** by an independent check of recorded histories, in which ranks stayed out for 70 s. The release has it too.

**How it showed.** A node came back, and the program went on putting to its lost unmirrored part. So each `ferry_admit` gave `FERRY_ERR_LOST`, and let nobody in, for good.

**Cause.** The door stays shut while a death has to be reported. That was read from the round's warning, and `FERRY_ERR_LOST` outranks `FERRY_ERR_RANKS_FAILED`, so it passed for one.

**Fix.** A round carries the news of failed ranks in a bit of its own, which the root or any rank sets, and the door goes by that. All ranks get the same bit, as they must, since it decides which rounds follow.
A flag among the ranks alone would miss a death that the round itself is the first to count.

**Test.** `stories.lost_scratch_keeps_newcomers_out`. **Cost.** The protocol's version has changed.

**Attack.** An independent test found Python still shut out. A death that a binding has passed over stays due until an entry point reports it, and only `FERRY_ERR_RANKS_FAILED` counted as that report.
`FERRY_ERR_LOST` now does too, as it does for every other collective: `stories.python_lost_scratch_keeps_newcomers_out`.
