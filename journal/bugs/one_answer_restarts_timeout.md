# Open: one answer gives a held write another whole timeout

**How it showed.** In the check, the last two machines were cut from each other. One took the memory over and answered the gets that had
waited, and the calls behind those failed after 10.8 s, with a timeout of 6 s. In the script one node of two is paused, and a flush fails after
about 10 s. Without another rank's get it fails after 6 s. The statuses were true, and nothing was lost.

**Cause.** By reading: an answer to an older request is progress for all that wait behind it, since they only wait for their turn
(`Stream::on_round`). But a write that waits for a silent node's copy is no nearer its end for that.

**Fix.** None was tried. While writes are held, an answered get could be left out of the count, as `Stream::on_data` already does.

**Test.** [`open.one_answer_restarts_timeout`](../../tests/open/one_answer_restarts_timeout.sh), which is expected to fail.
