# A wait hung after a call had carried on through the sender's death

**Who found it.** An independent test of signals.

**How it showed.** In a halo exchange with `ferry.agree` in each step, a rank died before that call. Its neighbour's `wait_until` never ended.

**Cause.** The library had reported the death, and Python had swallowed the report without telling it.

**Fix.** `ferry_pass_over` takes back that the program was shown it. A wait that ends for such a death also has the job's next collective report it again, so
the survivors' barrier raises as the documents say. [The news of failures](../news-of-failures.md) has the rule, and the options that lost.

**Test.** `tests/stories/wait_hangs_after_untold_death.sh`.

**Cost.** A wait without a sender now raises `DeadRank` after a pool has lost a rank, until the program has been shown that.
