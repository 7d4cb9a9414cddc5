# Bounce buffers in use were counted twice

**How it showed.** By reading, and then in a job that was shown a control group. The room that is [left for bounce buffers](bounce_buffers_overfill_machine.md)
stayed the same once they had taken it. Repairs leave that room too. So after a pause, which has ranks use all their buffers, a machine could
refuse a repair that would have fitted, and memory would stay with one copy.

**Cause.** The kernel counts those pages as used, and `NodeMemory::spare` subtracted them again.

**Fix.** Each rank says how far its buffers have been used, and room is left only for the rest. A node sees only its own ranks, and takes the
other nodes of its machine to be like them.

**Test.** `InAControlGroup.BounceBuffersInUseAreCountedOnce`, in `limits`.

**Cost.** A word more in shared memory for each rank. A node that is busier than the others of its machine leaves too little for their buffers,
and an idle one too much. A new segment needs the consent of both, and a repair only that of its node.

**Attack.** A reviewer who did not write it read it and ran its test. The count cannot exceed a rank's buffers, whatever the rank writes there.
It is a little early for gets, whose buffers count from when they are taken and get memory only with the answer. That was left as it is.
