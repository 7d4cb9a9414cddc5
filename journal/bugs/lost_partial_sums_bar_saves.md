# Open: lost partial sums bar saves

**How it showed.** K14's rest. In a phase, two nodes crash that hold no part of a segment. Every byte of it has two healthy copies, and
those two nodes never added to it. But a block that another node had partial sums for is lost, with its value from before the phase, and the
segment can never be saved again.

**Cause.** a block's mark does not say which nodes had sums for it, and save refuses a segment with any lost block.

**Fix.** None yet. The script says what is known.

**Test.** [`open.lost_partial_sums_bar_saves`](../../tests/open/lost_partial_sums_bar_saves.sh), which is expected to fail.
