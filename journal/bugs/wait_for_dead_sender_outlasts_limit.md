# A wait for a dead sender outlasted its limit

**How it showed.** An independent test of the news of failures stopped the event log during a pool. One look took `FERRY_TIMEOUT`.

**Cause.** Only the log's next answer proves that the sender is not back, and the wait for that ignored the limit.

**Fix.** The limit ends that wait with `FERRY_ERR_TIMEOUT`, as [for a silent word](silent_word_outlasts_limit.md). The next call remembers since when it has asked, or a loop of short waits would never be told.

**Test.** `stories.wait_for_dead_sender_outlasts_limit`.

**Cost.** The log's answer is still awaited for an eighth of the timeout, or 1 s, so that one look finds a dead sender while the log is up.
