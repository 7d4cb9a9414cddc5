# A load cut arrays anew that the release had left alone

**Found by** an independent test of upgrades. Both came from [the fix that records whether tiles were chosen](python_load_guesses_tiles.md).

**How it showed.** A product in whole rows came back cut across them, in a job of the same size. And after `b = zeros(a.shape, tile=a.tile)`, a load
on more ranks cut `a` anew and kept `b`, so a loop over both arrays' local tiles gave a wrong answer.

**Cause.** Tiles that followed from default ones counted as default, but a load can only make `even_tile`'s. And a choice was recorded for each array, though
it was about two.

**Fix.** Computed tiles are default only if they are `even_tile`'s. Arrays of one save with equal shapes and tiles are all kept if any was chosen.

**What lost.** `a.tile` could carry a mark, which would also pair arrays in separate saves. But `list(a.tile)` drops it, and ranks that pass equal
values would disagree. So an array with default tiles that is saved apart from its twin is still cut anew, as the manual says.

**Tests.** `stories.python_load_keeps_computed_tiles` and `stories.python_load_keeps_equal_tiles_equal`.

**Cost.** Such arrays are not spread over a larger job until they are copied with `tile=None`.

**Not changed.** The same test showed that a save of `9c759a98` keeps its tiles on another number of ranks, so they no longer pair up with a new array's. Such a
save does not say whether they were chosen, and to guess was the first bug. The changelog has the step. So it has for the empty parts of a segment that C or that release has
saved: they cannot be told from those of ranks that were away, so a write to one raises.

**Attack.** An independent test saved ten products, transposes, copies and empty arrays on four ranks, and loaded them on four and on three. Tiles and sums were those of `9c759a98`.
