# A job without `--survive` waited for ever for its first machine

**Found by** an independent test of the operator's tools.

**How it showed.** Machine 0 of three lost power. The others held their allocation without end, though the first death is to end such a job everywhere.

**Cause.** A launcher waited for a silent keeper without limit, since it might have the last copy of some memory. That is of use only with `--survive`.

**Fix.** Without `--survive`, a keeper that is out of reach counts as gone after ten times `FERRY_EXPEL`. One whose kernel still accepts calls is paused, and is waited for as before, so that a job can be suspended.
We first tried twice `FERRY_EXPEL`. `lifetimes.blackout` then failed: such a job must outlast a network that is down for longer than that, and this looks the same.

**Test.** `stories.plain_job_outwaits_its_first_machine`.

**Cost.** Such a job does not outlast a failure of the whole network of ten times `FERRY_EXPEL`.
