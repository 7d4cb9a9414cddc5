# Open: one answer gives a withheld get another whole timeout

**How it showed.** One node of two is paused, and a rank gets bytes to which another rank has a write under way. The get fails after 9.2 s,
with a timeout of 6 s, if an older get is answered meanwhile. Otherwise it fails after 6.1 s. The status is true, and nothing is lost.
It is what is left of [the same bug for writes](one_answer_restarts_timeout.md).

**Cause.** An answer to an older request is progress for every get in the queue (`Stream::on_round`). Only the primary knows that this one
waits for the paused node: its refusal looks like that of a primary that is busy.

**Fix.** None was built. To count no answer while a refused get waits would take the progress from all other gets in that queue, and they could then
fail on a link that is only slow. The refusal would have to give its reason, and the agent pass that on to the rank.

**Test.** [`open.withheld_get_gets_second_timeout`](../../tests/open/withheld_get_gets_second_timeout.sh), which is expected to fail.
