# A node that was almost empty tore a row with an odd end

**Found by** an independent check of clients' histories.

**How it showed.** With `FERRY_MEMORY=512MiB` and four ranks a node, two ranks put the same row of 16 MiB at offset 3. Elements had bytes of both, though the node was 3% full.

**Cause.** A shard's stretches had [a fixed quota](odd_rows_outgrow_quota.md), here 8 MiB, whatever was free.

**Fix.** Beyond that quota they may take what both the machine and `FERRY_MEMORY` have left. So may the copies from which gets are answered.

**What lost.** Dropping the quota. A node whose segments fill `FERRY_MEMORY` would then tear rows that it keeps whole today.

**Test.** `stories.empty_node_tears_odd_row`.

**Cost.** While such transfers last, an agent may hold more than before. Each shard compares only its own stretches with what `FERRY_MEMORY` has left.

**Attack.** An independent test tried to break the fix.
Twelve ranks put and got one row of 48 MiB at offset 3 under `FERRY_MEMORY=400MiB`. No element tore, against 116 at `57b06b91`.
The largest ferry process peaked at 354 MiB of private memory, against 12 MiB. One run each.
