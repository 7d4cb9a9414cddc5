# Open: open access refetches whole part

**How it showed.** K51. A node is paused while one of its ranks has a write access open. When it is back it is sent that rank's whole part
again, though nothing has changed.

**Cause.** core/replication/old_copies.cpp cannot reuse a copy into which a rank may still store.

**Fix.** None yet. The script says what is known.

**Test.** [`open.open_access_refetches_whole_part`](../../tests/open/open_access_refetches_whole_part.sh), which is expected to fail.
