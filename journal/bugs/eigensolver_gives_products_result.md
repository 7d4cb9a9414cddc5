# The eigensolver's `RanksFailed` carried the result of another call

**Found by** somebody else's reading of [telling of a death in its function](death_told_at_the_wrong_call.md), which had caused it. No release has it.

**How it showed.** A rank died while the program's function computed `a @ x`. The exception's `result` was that product, which a handler could take for eigenpairs.

**Cause.** Collectives in the function raise as they would outside, each with its own result.

**Fix.** An error that leaves the function has no result.

**Test.** A case of `stories.python_death_is_told_in_the_right_place`.
