# Bounce buffers in use were counted twice

**How it showed.** By reading, and then in a job that was shown a control group. The room that a first fix [left for bounce buffers](bounce_buffers_overfill_machine.md)
stayed the same once they had taken it. Repairs left that room too. So after a pause, which has ranks use all their buffers, a machine could
refuse a repair that would have fitted, and memory would stay with one copy.

**Cause.** The kernel counts those pages as used, and that fix subtracted them again.

**Fix.** No room is left for buffers any more. They stop growing instead, and only the kernel counts them.

**Test.** `InAControlGroup.RepairsAndPoolsNeedNoRoomForBounceBuffers`, in `limits`, shows that nothing is subtracted.

**Cost.** None of its own.

**Attack.** The change that mends this was attacked as a whole: see [its page](silent_node_keeps_room_from_repairs.md).
