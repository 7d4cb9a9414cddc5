# A long put with an odd end waited for an overfull mirror

**Found by** an independent test of [stretches](long_put_tears_misaligned_element.md), which had brought it.

**How it showed.** Another program had used up the slack of a mirror's machine. A put of 16 MiB at offset 4 was not confirmed, the shard lost its second copy, and the event log grew.

**Cause.** The primary alone decided to gather the row. The mirror could not, and declined again and again.

**Fix.** Such a mirror says so in its acknowledgements, and keeps what is already on its way. The primary then ends each stretch at its next piece, as it does when it lacks room itself.

**What lost.** Ending stretches whenever the mirror's machine is short. Rows that fit its quota stay whole without that.

**Test.** `stories.odd_row_waits_for_overfull_mirror`.

**Cost.** Such a put is cut at aligned offsets, as at `9c759a98`. So it can tear a misaligned element that another rank writes at that moment, where it used to wait.
The mirror's agent holds up to a shard's quota more, or 8 MiB. If more than that is on its way, it still declines. An acknowledgement may list one more number.
