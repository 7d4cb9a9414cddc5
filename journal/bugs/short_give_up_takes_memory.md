# `FERRY_GIVE_UP` took memory from a short cut, and from heirs

**Found by** an independent test of the limits for [launchers](unreachable_etcd_is_waited_for.md) and [agents](rankless_agent_outlives_job.md) without ranks, which brought it.

**How it showed.** With `FERRY_GIVE_UP=2s`, a node whose rank had died left the job during a cut far shorter than `FERRY_EXPEL`. Its unmirrored memory then gave `FERRY_ERR_LOST`.
And once all ranks had died, the launchers killed an heir that took longer than `FERRY_GIVE_UP`, before it had read the memory.

**Cause.** The limit ignored `FERRY_EXPEL`, within which a cut must lose nothing. A launcher counted only admitted ranks as its own, and an heir is never admitted.

**Fix.** Where somebody is silent, both wait for at least `FERRY_EXPEL`. A launcher stays while the log shows that a node which answers expects an heir.
To count every newcomer would not do: one that waits for its admission through an outage would keep its launcher for good.

**Tests.** `stories.short_give_up_spares_rankless_agent`, `stories.short_give_up_spares_rankless_machine` and `stories.slow_heir_outlasts_give_up`.

**Cost.** If the log goes for good while heirs run, the launchers never learn of their end, and stay until they are signalled.

**Attack.** An independent test let an heir hang before `ferry_init`. Its job still ran after ten times `FERRY_GIVE_UP`. That is the price of sparing a slow one, and the known issues now say so.

**What is left** is shown by `open.log_goes_while_heirs_run`.
