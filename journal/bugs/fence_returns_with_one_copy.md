# Open: fence returns with one copy

**How it showed.** One node of two has crashed. A fence then returns, with the warning FERRY_ERR_UNPROTECTED, though its data has one copy.
The same goes for nodes without room for a mirror, and a job of one node does not even warn.

**Cause.** there is nowhere to put a second copy.

**Fix.** None yet. The script says what is known.

**Test.** [`open.fence_returns_with_one_copy`](../../tests/open/fence_returns_with_one_copy.sh), which is expected to fail.
