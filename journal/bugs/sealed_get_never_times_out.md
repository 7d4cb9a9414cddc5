# A sealed get on a cut-off machine never timed out

**How it showed.** A machine was cut off. One of its ranks got sealed, unmirrored bytes from the machine's other node,
while a second rank put into the same target twice a second. The get returned only when the cut ended, after 70 s.
Without the puts it gave `FERRY_ERR_UNREACHABLE` after 10 s.

**Cause.** The get had its bytes, and waited for a voucher, outside every stream. Its rank still took it to be in the
shard's queue, so each answer to a later request counted as one ahead of it, and extended its deadline. Every wait for
an op assumed that, through a default argument.

**Fix.** The lane marks an op that has left the queue, and each wait asks the op: a blocking call, `ferry_wait`,
`ferry_test`, and the wait for room behind such ops.

That alone did not mend it. The bytes had come on the rank's own socket, by a second op, which nobody collects while the
wait sleeps on the voucher. Such an op was never in the node's queue, and now says so.

The shard's answers still counted as signs of life, so a task's get timed out, but repeated itself beyond
`FERRY_GIVE_UP`. They no longer do for such ops, unless the call is a collective.

**Not changed.** A sealed get that the lane is fetching from either copy still counts as in the queue.
It shares its link with the stream's requests, and joins the stream if it gets no answer.

**Tests.** [`stories.sealed_get_never_times_out`](../../tests/stories/sealed_get_never_times_out.sh) and
[`stories.sealed_get_in_task_never_gives_up`](../../tests/stories/sealed_get_in_task_never_gives_up.sh).
