# Each group's slabs took the whole bound

**How it showed.** An independent test of the connectors kept a counter in each of ten groups. Their slabs held three times the documented bound, and
an array that should have fitted ended the job.

**Cause.** The bound, and the count of whole segments that lifts it, were compared with one group's.

**Fix.** A rank counts both over all its groups, and the members take the largest before they add a slab.

**Test.** `stories.armci_group_slabs_outgrow_bound`, which fails on `9c759a98`.

**Cost.** A reduction for each array that finds no room in a slab.

**Attack.** An independent test made 3,000 random allocations and frees in all 15 groups of four ranks, with a put into each array, and freed the groups in
opposite orders. Nothing hung, and every value was right.
