# A get passed an unconfirmed write to other bytes of its word

**How it showed.** In two of about 2,000 seeds of `ferry-sim --mixed`. Beside a dormant copy, a rank put two bytes of a word,
and got two others. The get was answered, the node crashed, and the put was gone. No value that had been read was taken back, but no order of that
word's operations kept the rank's own.

**Cause.** [The fix that lets gets pass](get_waits_behind_unconfirmed_write.md) compared single bytes.

**Fix.** The ranges of a tail are widened to whole 8-byte words.

**Test.** `TailBytes.AffectsJustTheGetsOfItsWords`. It replaces the same exact comparison for bytes.

**Cost.** While a copy is dormant, a get also waits for an unconfirmed write to other bytes of its words.
