# Open: many readers never finish

**How it showed.** With no fault and the default settings, 80 ranks on five machines each get the same 2 MiB of rank 0, over links of 1
Gbit/s. That needs 1.5 s, but for many never ends: rank 0's machine goes on sending replies at full speed, and nearly all are thrown away.
ferry_wait keeps giving FERRY_ERR_TIMEOUT; a blocking get fails.

**Cause.** once 64 MiB of replies wait in a lane, Primary::try_get (src/core/replication/primary.cpp) refuses further gets with a Retry,
which overtakes the replies that FlowControl::admit holds. Stream::resend (src/core/lane/stream.cpp) then sends ALL gets again under new
tags, so no queued reply matches, and the queue stays full.

**Fix.** None yet. The script says what is known.

**Test.** [`open.many_readers_never_finish`](../../tests/open/many_readers_never_finish.sh), which is expected to fail.
