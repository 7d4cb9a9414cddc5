# A wait for a silent word outlasted its limit

**How it showed.** A test of the signals paused the word's node. `ferry_wait_until` then took `FERRY_TIMEOUT`, whatever its limit, and so did Ctrl-C.

**Cause.** Each look was a get with a timeout of its own.

**Fix.** The limit cuts the look short, though never below an eighth of the timeout or 1 s: a healthy node needs time to answer.
That alone would keep a loop of short waits, such as Python's, from ever hearing `FERRY_ERR_UNREACHABLE`. So the next call for the same value goes on counting.
To give that status at once would have failed programs in every failover. A limit of 0 still makes one whole get, since callers use what it saw.

**Test.** `stories.silent_word_outlasts_limit`.

**Cost.** After `FERRY_ERR_TIMEOUT`, `seen` may be unchanged.
