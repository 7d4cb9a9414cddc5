# A get passed an unconfirmed write to other bytes of its word

**How it showed.** In two of about 2,000 seeds of `ferry-sim --mixed`. Beside a dormant copy, a rank put two bytes of a word,
and got two others. The get was answered, the node crashed, and the put was gone. No value that had been read was taken back, but no order of that
word's operations kept the rank's own.

**Cause.** [The fix that lets gets pass](get_waits_behind_unconfirmed_write.md) compared single bytes.

**Fix.** The ranges of a tail are widened to whole 8-byte words.

**Test.** `TailBytes.AffectsJustTheGetsOfItsWords`. It replaces the same exact comparison for bytes.

**Cost.** While a copy is dormant, a get also waits for an unconfirmed write to other bytes of its words.

**Attack.** A reviewer who did not write it asked why words suffice. For what a get shows, even bytes do: a write changes only its own rows, an
accumulate's rows are whole elements, and tallies lie outside the segments and wait for any tail. Words only add an order that the simulator demands.
300,000 random tails of puts, fills, atomics, claims and sums of all six types, exact or not, were applied to a copy. None of the 7.8 million gets that
passed could tell it from the original. 6,000 further seeds of `ferry-sim --mixed` were clean. The replaced test failed for each of nine
mistakes that were planted, among them words of 4 and of 16 bytes.
