# Open: a dormant copy serves only once the other holder is expelled

**How it showed.** In a storm of the check, on full nodes, a node that had gone on beside dormant copies lost power. Their nodes were up,
but that memory answered no get for twice `FERRY_EXPEL`. Then all of it was there. In the script two nodes are paused in turn, and a get is
answered after 21 s, with a lease of 1 s and a `FERRY_EXPEL` of 10 s. Without the first pause it takes 1 s. Calls gave true errors meanwhile, and nothing was lost.

**Cause.** By reading: a node that serves alone may answer gets on the view store's word that it is in the job, with no lease from the dormant
copy's node. So that copy is no successor until the node has failed (`Placement::successor`). A loss of power looks like a pause, and a node that has gone on without
a mirror is given twice `FERRY_EXPEL`.

**Fix.** None was tried. A takeover might be recorded in the store, and take effect once the store's word to the old primary has lapsed.
That changes who may serve, and a mistake there gives old bytes, where this bug costs only time.

**Test.** [`open.dormant_copy_waits_for_expulsion`](../../tests/open/dormant_copy_waits_for_expulsion.sh), which is expected to fail.
