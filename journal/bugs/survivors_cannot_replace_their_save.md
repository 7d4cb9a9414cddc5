# Survivors could not replace their own save

**How it showed.** An independent test of the mended saves saved a segment in which only rank 0 had a part, and killed that rank. The others formed a
group, and could never save to that path again. `9c759a98` did not have this bug.

**Cause.** [The guard between groups](groups_on_one_path_replace_each_others_saves.md) took having a part for having taken part. The manifest does not
list a group's members.

**Fix.** Each rank remembers the last save under each name in which it took part. A group may also take over the path of ranks that have all failed,
once it has opened their save. Their failure alone is not enough: that is just when their save is needed.

**Test.** `stories.survivors_cannot_replace_their_save`.

**Cost.** A process keeps a few hundred bytes for each path that it has saved to.
