# Open: new mirror loses store

**How it showed.** K27's rest. Node 2 loses the view store, and before it knows that, it is made the mirror of a healthy node's memory. Gets
of that memory time out until node 2 counts as cut off, after 67 s, though node 3 could be the mirror.

**Cause.** only the new mirror can record the end of a repair, and nobody replaces one that does not.

**Fix.** None yet. The script says what is known.

**Test.** [`open.new_mirror_loses_store`](../../tests/open/new_mirror_loses_store.sh), which is expected to fail.
