# Writes to lost memory kept every newcomer out

**Found** by an independent check of recorded histories, in which ranks stayed out for 70 s. The release has it too.

**How it showed.** A node came back, and the program went on putting to its lost unmirrored part. So each `ferry_admit` gave `FERRY_ERR_LOST`, and let nobody in, for good.

**Cause.** The door stays shut while a death has to be reported. That was read from the round's warning, and `FERRY_ERR_LOST` outranks `FERRY_ERR_RANKS_FAILED`, so it passed for one.

**Fix.** A round carries the news of failed ranks in a bit of its own, which the root or any rank sets, and the door goes by that. All ranks get the same bit, as they must, since it decides which rounds follow.
A flag among the ranks alone would miss a death that the round itself is the first to count.

**Test.** `stories.lost_scratch_keeps_newcomers_out`. **Cost.** The protocol's version has changed.

**Attack.** An independent test killed ranks at random in 7 C jobs that wrote to lost memory in most steps. Of 109 returns, 85 were under `FERRY_ERR_LOST`; all ranks had the same status and failed ranks in every step, and each death was shown before its newcomer counted. Python stayed shut out after a death that it had passed over. Letting one `FERRY_ERR_LOST` stand for that death (b5d29b5e) hid it from a program that calls `ferry.admit` again on `Lost`, which then gave a wrong answer.

That was undone. `stories.python_loss_swallows_passed_over_death` guards against it, and `open.python_lost_scratch_keeps_newcomers_out` shows what is left.

**Mended since.** `ferry.admit` now begins with a round of its own, to free dropped arrays. That round takes up the loss, which is kept for the next call, so the entry point can tell of the death. A death that the loss has outranked there is passed over, and so stays due. The open script has become `stories.python_lost_scratch_lets_newcomers_in`.
