# A launcher that never reached its log again waited for good

**Found by** an independent test of outages.

**How it showed.** The etcd of `--etcd` was killed, and the ranks ended. Their launchers stayed until they were signalled. A read-only folder had the same effect.

**Cause.** The end of a job is an event in its log, and a launcher knew of no other way to learn that nobody needs its memory.

**Fix.** A launcher without ranks asks the other launchers for theirs, as `ferry status` does, which needs no store (`launcher/rank_search.h`). Once it has found none for `FERRY_GIVE_UP`, it says what the job waits for, and exits with 1.

Silent machines may have ranks. So it leaves then only if they can do without it: it has no vote in the log, and no memory whose copies are all on machines that answer.
Otherwise it names them, and stays. [Nothing tells their loss of power from a cut](last_holders_lose_power.md).

| Not done | Why |
|---|---|
| End after `FERRY_GIVE_UP` without the log | A healthy job needs no log, and may compute for hours through an outage |
| End when this machine's ranks have gone | Other machines' ranks may still use its memory |

**Test.** `stories.unreachable_etcd_is_waited_for` and `stories.finalized_job_waits_for_unreachable_etcd`.

**Cost.** A machine without ranks calls all launchers four times in `FERRY_GIVE_UP`. One that leaves takes its unmirrored memory along, as a crash would.

**Attack.** An independent test set a short `FERRY_GIVE_UP`, and [lost memory in a short cut, and a slow heir](short_give_up_takes_memory.md). Both are mended.
