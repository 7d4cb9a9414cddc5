# Open: a half-failed machine keeps a node in the job

**Found by** a rerun of an older bug's reproducer: one of three machines, of eight nodes each, stops receiving large packets.

**How it showed.** Seven of its nodes were expelled, in two waves. The eighth was still in the job after 88 s, and collectives waited for it. Nothing was lost.
That was 2 of 15 jobs, and `9c759a98` left 1 of 30 unfinished too, all at a load of 50 to 150.

**Cause.** Probably the rule that a node whose machine has vouched for it during a strain is expelled only after twice `FERRY_EXPEL` (`Expulsions::must_give_way`). That is inferred from times, and was not traced.
With cores to spare, nine jobs expelled all eight nodes 45 to 63 s after the fault. With up to 18 jobs on four cores, most expelled nobody before 70 s. One of those showed this bug:
all shards had moved after 27 s, seven nodes went after 48 and 64 s, and the eighth after 86 s. So there the node did go, about twice `FERRY_EXPEL` after the last shards.

**What failed.** We guessed that a node which no request has met is found late, and let a blocked path begin trials with the rest of its machine. But where only one put meets the fault,
all eight nodes are expelled without that too: by 46 s, and by 42 and 43 s with it, at `FERRY_EXPEL=10s`. It was taken back.

**Test.** `open.half_failed_machine_keeps_a_node`, a shorter form of that scene. It has yet to show the bug.
