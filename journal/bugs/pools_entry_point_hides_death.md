# In Python, a pool's entry point hid a death from the next `ferry.admit`

**Found by** an independent test of [the news of failures](../news-of-failures.md).

**How it showed.** A rank died before its share. `ferry.tasks(admit=)` met that first and let the newcomer in, and the next `ferry.admit` raised nothing.

**Cause.** That report was due only while the rank was away. This suits a death within a pool, which leaves no share undone, but not one before it.

**Fix.** It is due until it has been made, like every other that Python passes over. `Entry.PythonShares` had demanded the silence, and now demands the report.

**Test.** `stories.pools_entry_point_hides_death`.

**Cost.** A program that mixes both kinds of entry point must expect `RanksFailed` from `ferry.admit`, as its description always said.
