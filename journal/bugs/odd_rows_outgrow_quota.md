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

## Still open

- [A mirror that is really short](../../tests/open/odd_row_waits_for_overfull_mirror.sh) still declines over and over, and the put waits. The primary would have to hear of it, and end the stretch.
- [A get without a copy](../../tests/open/odd_row_without_copy_cannot_be_read.sh) still fails while bytes at its cuts keep changing, even if all elements are aligned floats.
  A row of over 64 MiB has cuts between its copies too. To give the bytes anyway would bring back the torn element, which is worse than an error.
