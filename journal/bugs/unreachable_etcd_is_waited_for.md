# Open: a launcher that never reaches its etcd again waits for good

**How it showed.** The etcd of `--etcd` is killed, and then the ranks finalise. Fifteen times `FERRY_EXPEL` later they still wait, and the
launcher has said why. Once etcd is back, the job ends with 0. Until then only a signal ends it.

**Cause.** The end of a job is an event in its log. An etcd that has gone for good looks like one that is being mended, or is behind a cut.

**Fix.** None that loses no data. A machine that gave up would end its agents, and their copies may be the last. It cannot know that the other
machines have finished too, since the log is where they would say so. So only a launcher that has read the end of the job gives its etcd up.
The wait for [holders that have lost power](last_holders_lose_power.md) has the same reason.

**Test.** [`open.unreachable_etcd_is_waited_for`](../../tests/open/unreachable_etcd_is_waited_for.sh), which is expected to fail.
