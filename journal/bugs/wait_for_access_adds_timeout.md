# Open: a wait for another thread's access can be followed by a whole timeout

**How it showed.** In storm 61010 of the check, an accumulate was refused after 11.9 s, with a timeout of 6 s. Its status was true.
Another thread was ending an access to the same mirrored bytes, behind the rank's stuck writes to unmirrored memory of a silent node.

**Cause.** While the call waits for that thread, `Accesses::Turn::await` takes answers to other ranks' writes to that part for progress.
Its own wait behind the stuck writes then begins with a whole timeout.

**Fix.** None was tried. The wait for a turn could share the clock of the call ahead.

**Test.** [`open.wait_for_access_adds_timeout`](../../tests/open/wait_for_access_adds_timeout.sh), which is expected to fail.
