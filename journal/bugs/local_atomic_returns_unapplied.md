# An atomic within the node returned unapplied

**How it showed.** What [local_put_returns_unapplied](local_put_returns_unapplied.md) left. A stopped rank holds the stripe of a word in the node's
unmirrored memory. A fetch-add with a request then gave `FERRY_OK`, and a load through `ferry_pointer` saw the old value.

**Cause.** The atomic was left to the agent, and only puts and accumulates waited for that.

**Fix.** An atomic on memory whose only copy is on the caller's node is waited for, with a request too. After `FERRY_ERR_TIMEOUT` its request is live.
Python then raises at once, and does not wait a second time.

**Test.** `StoppedHolder.OnUnmirroredMemoryOnlyItsOwnBytesWait` and `StoppedHolder.AWriteWithinTheNodeSaysSoIfAPausedAgentHasNotMadeIt`;
`test_an_atomic_that_has_timed_out_waits_no_second_time` for Python.

**Cost.** Such an atomic blocks while the agent makes it. Usually the rank makes it itself, as before.

**Attack.** A reviewer who did not write it made such atomics from eight threads under a read access, beside a put that got stuck: see
[applied_atomic_times_out](applied_atomic_times_out.md). Python's side was only read.
