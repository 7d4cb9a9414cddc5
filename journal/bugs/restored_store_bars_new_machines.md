# A restored store bars new machines

**Found by** an independent test of the operator's side.

**How it showed.** After a backup from an earlier run had been restored, new machines were led to that run. After an older badge had been restored, all of them took a number whose holder was alive, and exited.

**Cause.** The store said which run and which numbers. A launcher took any badge with the name of its own for its own.

**Fix.** Launchers name their run and its free numbers when they are called. One that finds another's text on its badge takes the next generation. Overwriting it could have started a fight with a living holder. [The design](../who-belongs.md) has the options that lost.

**Test.** `stories.backup_of_earlier_run_admits_machines` and `stories.restored_badge_bars_no_replacement`.

**Cost.** Restored badges of an earlier run at other addresses stay, so the next job of that name needs the order to remove them.
