# The only keeper of a log kept its number without a node

**Found by** an independent test of [who belongs to a job](../who-belongs.md).

**How it showed.** With `FERRY_KEEPERS=one`, the keeper's node died in a job that was full. A replacement waited for a number for ever.

**Cause.** The launcher stayed for the log. It could not free its number, since a launcher that has been replaced can no longer hand a log on.

**Fix.** It hands the log on at once, as a machine does that is warned, and then exits. That frees the number.

**Test.** `stories.only_keeper_gives_up_its_number`.

**Cost.** The job then depends on another machine than the one that was chosen, and says so.
