# Open: stuck last holders lose data

**How it showed.** A lane is stuck on each of the two nodes that hold a rank's memory, as under a debugger, for over eleven times
FERRY_EXPEL. Nothing crashes, but both are expelled, and the fenced data is lost.

**Cause.** a node whose lane is stuck expels itself in the end, even if it has a last copy (core/conductor/expulsions.cpp).

**Fix.** None yet. The script says what is known.

**Test.** [`open.stuck_last_holders_lose_data`](../../tests/open/stuck_last_holders_lose_data.sh), which is expected to fail.
