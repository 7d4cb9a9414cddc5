# A fence parks a copy of what is late

**The problem.** A claim adds to 16 shards, so nearly every fence meets the slowest of eight machines. With one link at a quarter that
moves every 5 s, half of all fences took over 0.9 s, and the job kept 0.15 of its rate.

**What was built.** [The architecture](../docs/architecture.md#pools-of-tasks) has it. `model/parking.pml` replaces `model/ahead.pml`.
