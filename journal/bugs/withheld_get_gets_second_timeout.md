# One answer gave a withheld get another whole timeout

**How it showed.** One node of two is paused, and a rank gets bytes to which another rank has a write under way. The get fails after 9.2 s,
with a timeout of 6 s, if an older get is answered meanwhile. Otherwise it fails after 6.1 s. The status is true, and nothing is lost.
It is what is left of [the same bug for writes](one_answer_restarts_timeout.md).

**Cause.** An answer to an older request is progress for every get in the queue (`Stream::on_round`). Only the primary knows that this one
waits for the paused node: its refusal looks like that of a primary that is busy.

**Fix.** While a shard awaits a holder, no answer to another request extends [a deadline](../one-deadline.md), be it a get's or a write's. The get fails after 6.0 s.
It was first thought that the primary would have to give the reason for its refusal, and the agent pass that on.

**Test.** `faults.OneClock.ForAGetBehindAnswersWhileAHolderIsAwaited`.

**Cost.** During such a wait, a get that is only queued on a slow link can time out too.
