# Half-made copies filled a machine for good

**How it showed.** The nodes of a machine all began new mirrors in the same spare memory. None ended, and after one crash the memory
could not be read.

**Cause.** As in [merge_without_memory_hangs](merge_without_memory_hangs.md): a copy that failed kept its pages, for a merge that
needed more.

**Fix.** A copy that fails is freed, and its node waits ever longer before it offers room again. The paused node's copy stays whole
meanwhile.

**Test.** `Room.CopiesThatAllFailGiveTheirRoomBackAndCostThePausedMachineNone`, which fails on fb4f3ef. Also
`Room.CopiesThatKeepFailingAreTriedEverMoreRarely`, and those of that bug.

**Cost.** Nodes of one machine can still begin more copies than fit, which wastes time.

**Attack.** A reviewer who did not write it wrote its scenario, in which every copy for a paused machine fails and another machine then
crashes. Nothing was lost. After a crash in place of the pause, such failures left writes with one copy: see
[passing_lack_of_room_unprotects](passing_lack_of_room_unprotects.md).
