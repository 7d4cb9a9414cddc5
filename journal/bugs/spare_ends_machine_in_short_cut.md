# A spare ends a machine that is cut off for 4 s

**Found by** an independent test of the operator's side.

**How it showed.** The spare reported the silent machine dead, whose unmirrored memory was lost. After a shorter cut, or behind a firewall, the spare exited instead. And it waited for ever for the number of a launcher that stayed only to keep the log.

**Cause.** A number was free if its beacon was silent, and the spare then acted as if the operator had said `--rejoin` for it.

**Fix.** Beacons say which numbers the log has freed. A launcher that was given no number reports no agent gone without a proof on its own machine, and goes back to waiting if its claim is void. [The design](../who-belongs.md) has the options that lost.

**Test.** `stories.spare_waits_through_short_cut`, `stories.spare_waits_behind_firewall` and `stories.keeper_gives_up_its_number`.

**Cost.** In a full job, a machine without power is replaced after `FERRY_EXPEL`, unless the operator names it.
