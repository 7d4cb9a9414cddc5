# Open: a wait for a silent word outlasts its limit

**How it showed.** A test of the signals paused the word's node. `ferry_wait_until` then took `FERRY_TIMEOUT`, whatever its limit, and so did Ctrl-C.

**Cause.** Each look was a get with a timeout of its own.

**Fix,** for all looks but the first. The limit cuts a look short, though never below an eighth of the timeout or 1 s: a healthy node needs time to answer.

**What was undone.** At first the limit cut the first look too, and the wait gave `FERRY_ERR_TIMEOUT` with `seen` unchanged. The check of histories at once raised 63 alarms:
a wait that began after a signal's flush had said that it had not come. A program cannot tell that timeout from the true one, so it was a wrong answer, and worse than the delay.
`FERRY_ERR_UNREACHABLE` after one second would be true, but would fail programs in every failover.

**Test.** `open.silent_word_outlasts_limit`. The rule `signal` of `check.machines` guards the first look.

**Cost.** None.

**Attack.** An independent test read the change, and found no way to a timeout before a whole look. The script still demands what was undone, so a sound fix must change its last line.

**No answer at the limit is sound.** Let the word's node be paused before the wait begins, for longer than the limit and less than `FERRY_TIMEOUT`. The waiter sees the same whether a flushed signal
has set the word or not. `FERRY_OK` is wrong if it has not, and `FERRY_ERR_TIMEOUT` if it has. Any other status, old or new, fails a program in a pause that a get outlasts, and with a limit of 0 it would fail every remote look.

**A second reader,** who wrote none of this, finds that the argument holds for the call as released, whose header says that it "sees what a get would, and fails as one does". A new status would be true, so what forbids it is
that programs must keep working, and no impossibility. It could come only with a new call.
The promise of an error within the timeout is kept. With the word's node paused and `FERRY_TIMEOUT=4s`, limits of 0, 0.1, 3 and 100 s each gave `FERRY_ERR_UNREACHABLE` after 4.02 to 4.03 s. Only the caller's own, shorter limit is missed.
