# A group that only its members made hung

**How it showed.** Four of [TAMM's tests](../tamm.md) hung without a word. TAMM calls `GA_Pgroup_create` on the members alone.

**Cause.** `ARMCI_Group_create_child` met the whole parent, as ARMCI-MPI does.

**Fix.** `MPI_Comm_create_group` among the members, who then meet. An outsider that calls only fences. MPI makes the group by
messages with a tag, so it gets a communicator of its own, on which no `armci_msg_snd` can be taken for one of them.

**Test.** `Armci.MembersAloneMakeAGroupAndSelectInIt`.

**Cost.** One more communicator. Making a group is no longer a barrier for outsiders; `ga_sync` is.
