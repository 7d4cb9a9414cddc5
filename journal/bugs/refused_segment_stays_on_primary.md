# Open: the simulator's copies differ after an allocation was refused during a move

**Found by** the simulator, in one of 1,089,500 seeds: `SIM_CLOSE_GROUPS=1 ferry-sim --seed 750044171`. `881f917f` fails it too.

**How it shows.** The final audit says that the copies of `s3` differ. The primary has one segment, of 512 bytes, and the mirror has none.

**Cause.** While two nodes follow a log, the primary keeps a segment that one of them has refused, since the other could take over and
[confirm it](../reviews.md#moves-that-never-stop-for-the-store). Here the third copy refused it, the move landed, and rank 3 died before it could drop it.
In libferry the first survivor then drops that part, before `ferry_alloc` returns. The simulator's own ranks never drop the parts of the failed, so the difference stayed.

**No data is at stake.** The allocation fails on every rank, so no handle names the segment. If all of its ranks die in the call, the part stays on one copy.
Without the move it would have stayed on both.

**Test.** `AllocationStory.SurvivorsDropWhatAPrimaryHasKeptForADeadRank` brings about the same state on the shipped library, and the copies end equal.
With the survivor's drop taken out of `Allocation::destroy`, it fails with the seed's message.

**Not changed,** so that seed still fails. These were weighed, and not built:

- The primary drops the segment once the move has ended. That leaves the same difference if it is deposed first, and rejoins.
- The followers are told to undo it. That was `LogUndo`, which let a mirror confirm what a dormant copy lacked.
- The rank's agent sends the drop when it sees the refusal. That node may die too, and the drop could follow a new definition of a segment whose id is fixed.
- The simulator's ranks drop the parts of the failed. But only those parts show the audit whether a primary undoes a refused allocation at other times, so it would be less strict.
