# Rows with an odd end outgrew an agent's quota

**Found by** an independent test of [stretches](long_put_tears_misaligned_element.md), which had brought both faults. `9c759a98` has neither.

**How it showed.**

- One of two machines had `FERRY_MEMORY=64MiB`. A put of 16 MiB at offset 4 to the other never ended. The shard stayed at risk, and the event log grew by 500 events a second.
- A get of 48 MiB at offset 4 gave `FERRY_ERR_UNREACHABLE` five times out of five beside two busy writers, on a machine with tens of gigabytes free.

**Cause.** The quota for stretches was meant to bind only a cramped agent. But every agent takes its limits from `LaneLimits::within`, which made it a shard's
quota, and so 32 MiB at most. Only the simulator had none. And a mirror judged by its own quota what its primary had already decided to keep. Quotas follow each
machine's free memory, so they can differ without any setting.

**Fix.** The quota is the agent's share for one shard, without that cap. A mirror keeps what its primary keeps, until its agent is short of heap or half of its machine's slack has gone.

**What lost.** The mirror could store its pieces early. But another write may come before the last piece, and the two copies would then differ.

**Tests.** `stories.odd_row_keeps_mirror_on_smaller_machine` and `stories.odd_row_is_read_beside_busy_writer`.

**Cost.** A mirror's agent may hold more than `FERRY_MEMORY` suggests while such a put lasts.

**Later.** [A mirror that is really short](odd_row_waits_for_overfull_mirror.md) is still open. [A get without a copy](odd_row_without_copy_cannot_be_read.md) needed a fix of its own.
