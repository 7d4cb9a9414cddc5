# Open: abandon waits without mappings

**How it showed.** A rank has as many mappings as vm.max_map_count allows, and gives up a get from a paused node into a registered buffer.
ferry_abandon waits for as long as the pause lasts.

**Cause.** giving the buffer back early takes a new mapping, and without one the rank can only wait for the get.

**Fix.** None yet. The script says what is known.

**Test.** [`open.abandon_waits_without_mappings`](../../tests/open/abandon_waits_without_mappings.sh), which is expected to fail.
