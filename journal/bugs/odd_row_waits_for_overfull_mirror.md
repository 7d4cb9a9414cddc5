# Open: a long put with an odd end waits for an overfull mirror

**Found by** an independent test of [stretches](long_put_tears_misaligned_element.md), which had brought it.

**How it showed.** Another program had used up the slack of a mirror's machine. A put of 16 MiB at offset 4 was not confirmed, the shard lost its second copy, and the event log grew.

**Cause.** The primary alone decided to gather the row. The mirror could not, and declined again and again.

**An attempt, undone.** In `f97caaa6` such a mirror said so in its acknowledgements, and the primary then ended each stretch at its next piece. The script passed. But the put was then cut at aligned
offsets, so it could tear a misaligned element where it used to wait. A wrong answer is worse than a wait, so that went out again.

**Test.** `open.odd_row_waits_for_overfull_mirror`.

**Attack.** An independent test tried to break the fix.
The fix passed the old test once, but `3ea1f65d` has since undone it. That commit was read, and not run.
