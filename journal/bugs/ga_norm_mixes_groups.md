# Global Arrays' norms and its barrier of ghost cells mixed two groups

**Found by** an independent test of b208ffd2.

**How it showed.** Two groups each made theirs the default, and took the norm of an array of their own. Both got the sum, or the
maximum, over both arrays. If only one did, its reduction met some other collective of the other group.

**Cause.** `armci_msg_dgop`, its siblings and `armci_msg_barrier` were among the world. `ARMCI_Free` was too, so `GA_Freemem` in a group hung.
And nothing compared what the ranks had met for.

**Fix.** [Each call is among those whom Global Arrays means](../calls-without-a-group.md), and ranks that meet in different collectives end the job.

**Test.** `global_arrays`, under each MPI, runs norms, ghost cells and other operations in one group, beside a group that does the same, something else
or nothing. It also syncs the world from within groups, which a copy of ComEx's rule would break. `armci.mixup.*` has the comparison.

**Attack.** An independent test found that the fix spoilt the norm of the world's array under a default group. That is mended only while the group has no array itself.
Another found the first symptom again where the groups' arrays are made with `GA_Set_pgroup` and the world stays the default. That is [still open](../../tests/open/ga_norm_of_group_beside_default.sh).

**Cost.** A broadcast waits for all members. A program that calls those six itself, under a default group, must name the world if it means that.

Eight of Global Arrays' own C tests also passed with each half of the ranks as a default group.
