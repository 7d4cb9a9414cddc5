# A missed save with a lower number was deleted

**How it showed.** An independent test of the operator's tools let a checkpoint arrive after a job had begun afresh and had saved. The job's next save
deleted it.

**Cause.** The guard looked only at the highest save, and tidying removed all lower ones.

**Fix.** The guard covers every save that the new one would outrank or remove. The first rank applies it before it tidies, and again before it
commits.

**Test.** `stories.missed_save_with_lower_number_is_deleted`, which fails on `9c759a98`.

**Cost.** Two more listings of the folder for each save.
