# Two arrays of one rank came back as one

**Found by.** An independent test of [the fix for layouts](python_state_loses_its_layout.md), which had caused it.

**How it showed.** Rank 0 saved one array under two names, and the others two equal arrays. After the load, `x += 1` changed `y` on every
rank. A newcomer had the same from an entry point.

**Cause.** The first rank's notes stood for all.

**Fix.** The call's first round compares which items are one object, and refuses nothing. `Rounds::compare` ors 25 bits of a checksum and
their complement into the flags, so a difference shows as a bit that is set in both. If the ranks differ, all items come back apart, as in
earlier versions.

**What lost.** Refusing the save would stop programs that never store into those arrays.
Keeping the pairs on which all ranks agree needs a reduction as long as the state.

**Test.** `Bindings.PythonExchange`, `stories.python_newcomer_knows_groups_parts`.

**Cost.** Ranks that differ in one pair lose those that they share too.

**Attack.** An independent test saved and loaded 30 random nests of shared lists and arrays on three ranks, half of them drawn apart for each rank.
No two objects became one, and where the ranks agreed, none became two.
