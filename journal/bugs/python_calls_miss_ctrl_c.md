# Open: Python's writes, gathers, fences and collectives hear Ctrl-C only when they return

**Found** with [the fix for waits](python_waits_hear_ctrl_c.md).

**How it shows.** A node is stopped. A put, a gather, a fence and a barrier that wait for it go on waiting after Ctrl-C. So does a get, under a handler of the program's own.

**Cause.** Python runs a handler only between bytecodes. The library asks it about Ctrl-C only in waits for requests and values, and only under the default handler.

**Why it stays.** Those waits end as at a timeout, which changes nothing. But a collective cannot time out once it has entered, and a write of several pieces may have been accepted by then. Another handler may not raise, and the program
would then see a timeout that never was. Fences and gathers could probably hear it as waits do. That was not tried.

**Test.** `open.python_calls_miss_ctrl_c`.
