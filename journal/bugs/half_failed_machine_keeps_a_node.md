# Open: a half-failed machine keeps a node in the job

**Found by** a rerun of an older bug's reproducer: one of three machines, of eight nodes each, stops receiving large packets.

**How it showed.** Seven of its nodes were expelled, in two waves. The eighth was still in the job after 88 s, and collectives waited for it. Nothing was lost.
That was 2 of 15 jobs, and `9c759a98` left 1 of 30 unfinished too, all at a load of 50 to 150.

**Cause.** Not known. Nor is it known whether the node goes later.

**Test.** `open.half_failed_machine_keeps_a_node`, a shorter form of that scene. It has yet to show the bug.
