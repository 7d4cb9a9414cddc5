# Python's waits heard Ctrl-C only when they returned

**Found by** a test of the signals, with [the wait for a silent word](silent_word_outlasts_limit.md).

**Cause.** Python runs a signal's handler only between bytecodes, and a wait for silent memory stayed in the library for `FERRY_TIMEOUT`.

**Fix.** A wait of the main thread for a request or a value asks Python about Ctrl-C every tenth of a second or so. If that has come, the wait ends as at a timeout, and Python raises before anybody sees the status.
It does so only under Python's default handler, since another might not raise. That, writes, fences and collectives stay as they were.

**What lost.** To wait in slices. Each would begin the call's deadline anew, and forget what it had seen of a repair.

**Test.** `stories.python_waits_hear_ctrl_c`.

**Cost.** A long wait takes the interpreter's lock that often.

**Attack, by an independent test.** Only reran its story, which passed.
