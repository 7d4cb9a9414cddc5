# A long task could forget that it had differed from its last run

**How it showed.** By reading. The hash of where a task has added was cut to 32 bits after every piece. So two runs that had differed could
fall together again at any later piece: about once in 4,000 for a million pieces.

**Cause.** The receipt's field was also the hash's state.

**Fix.** A run keeps all 64 bits, and a receipt carries 32 of them. So each target's tally is a check of its own, and a difference passes
each with a chance of one in four billion, however long the task.

**What lost.** 64 bits in each receipt. Every message's header would grow by 8 bytes, and a tally would outgrow the 64 bytes that pools set
aside. It was not built.

**Test.** `tests/stories/long_task_forgets_that_it_differed.sh`, which searches for two such pieces.

**Cost.** None.
