# New machines take a suspended job for dead

**Found by** an independent test of the operator's side.

**How it showed.** Both machines of a job slept for longer than `FERRY_EXPEL`. Two new ones began a second job, which handed out the same tickets and removed the log of the first.

**Cause.** Silence, or 3 s of refused calls, counted as death.

**Fix.** No job begins while a badge names a run, and silence removes none. A longer wait would only have moved the line. [The design](../who-belongs.md) has the options that lost.

**Test.** `stories.suspended_job_keeps_its_name`, `stories.dead_job_begins_again_on_order` and `Fleet.AJobBeginsAgainOnlyOnAProofOrAnOrder`.

**Cost.** A job that has lost all its machines for good begins again only on an order.
