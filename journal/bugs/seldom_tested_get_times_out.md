# ferry_test called a healthy node silent

**How it showed.** An independent test of [the timeout of tests](polled_request_never_times_out.md) computed for 0.6 timeouts between two tests of a get of 250,000 bytes.
The third test gave `FERRY_ERR_TIMEOUT`, though no node had paused. No release had this bug.

**Cause.** A reply on the rank's own socket moves only while the rank reads it. The clock counted the time between tests against the target, which was waiting for the rank.

**Fix.** The clock starts once the agent has the op. The socket needs no second clock, since it passes a get to the agent after at most 100 ms of silence.

**What lost.** Taking arriving bytes for progress. A get that a test has only just passed to the agent would still be blamed for the gap before.

**Test.** [`stories.seldom_tested_get_does_not_time_out`](../../tests/stories/seldom_tested_get_does_not_time_out.sh).

**Cost.** A real timeout comes up to 100 ms and one test later.
