# Open: move lands just after death

**How it showed.** K5, what is left. Rank 0's mirror is being drained. The view store begins to hang just as the move's proposal reaches it
(a preloaded library stops the launcher then). The node with the third copy dies unreported, the move lands, and the healthy mirror drops
its copy. A second crash then loses fenced data, which without the drain would have survived both.

**Cause.** View::move_shard forgets the old mirror at `move`, however old that proposal is.

**Fix.** None yet. The script says what was tried or argued.

**Test.** [`open.move_lands_just_after_death`](../../tests/open/move_lands_just_after_death.sh), which is expected to fail.
