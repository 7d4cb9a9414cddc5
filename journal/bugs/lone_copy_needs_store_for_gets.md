# Open: lone copy needs store for gets

**How it showed.** K33. One node of two is paused, and the other serves gets alone. The view store then goes down, and those gets time out,
though the memory's node is healthy. They do so too if the paused node is back by then.

**Cause.** with its mirror silent, only the store can tell a primary that it has not been deposed (Primary::holds_lease).

**Fix.** None yet. The script says what is known.

**Test.** [`open.lone_copy_needs_store_for_gets`](../../tests/open/lone_copy_needs_store_for_gets.sh), which is expected to fail.
