# libarmci's group calls did not fence

**How it showed.** An independent test of the connectors put an element, called `GA_Pgroup_create` on all ranks, and got the old value on another
node.

**Cause.** The calls that make and free groups went straight to MPI.

**Fix.** All that make one go through one function, which fences and meets. `ARMCI_Group_free` fences and waits for nobody: in both MPIs it has never
waited, so programs free groups in any order.

**Test.** `Armci.EveryCollectiveBeginsWithAFence`.

**Cost.** A barrier for each new group.

**Attack.** An independent test read the change, and [churned groups and their arrays](armci_group_slabs_outgrow_bound.md). It found nothing.
