# Two groups that saved to one path at once were both told that they had

**Found by** an independent test of [the fix for groups that save in turn](groups_on_one_path_replace_each_others_saves.md).

**How it showed.** Both saves gave `FERRY_OK`, and the folder had only one group's data.

**Cause.** A higher attempt discards a lower one that has begun, and refuses to replace one that is saved. But it takes a folder without a proof for a stranger's.
The first group checked that its number was the highest *before* it wrote its proof. In between, the second could begin, and meet nothing.

**Fix.** An attempt must still be the highest once it has its proof, or it takes a new number. So of two that overlap, the higher always meets the lower.
The look for another group's save is also repeated just before the commit. A lock on the folder lost, since a rank that was given up could hold it for ever.

**Test.** `stories.groups_save_to_one_path_at_once`.

**Cost.** One more listing of the folder for each save.
