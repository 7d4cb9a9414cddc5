# A request that was only tested never timed out

**How it showed.** An independent test of the clients polled a get from a paused node with `ferry_test`, which gave `FERRY_OK` for ten timeouts.

**Cause.** Only a wait had a clock.

**Fix.** The tests of one request count as one wait (`completion/poll_clock.h`), with the same signs of progress. A gap between two tests counts for at most half a timeout, since the
whole job may have been suspended. So a program that tests rarely learns of the silence at its third test.

**A wrong guess.** The clock first began anew after each timeout. But pools pass over a timeout and call again, so they would have got `FERRY_OK` and never given up. It now repeats the timeout until there is progress.

**Test.** [`stories.polled_request_times_out`](../../tests/stories/polled_request_times_out.sh).

**Cost.** A test of an unfinished request reads the clock. In a pool and in `libarmci`, a test waits once it has timed out.

**Attack.** An independent test polled 19,000 atomics through two suspensions of the whole job, a killed agent and a paused one. None timed out, and each counted once.
A task's tests sat out a pause. The fix had brought two bugs: [a healthy node was called silent](seldom_tested_get_times_out.md), and
[a global array raised `Timeout`](tested_reading_raises_timeout.md). It also has two costs, both as for `ferry_wait`: the timeout stops a Fortran program that gives no
`stat`, and in a thread without a task it fails a watched pool.
