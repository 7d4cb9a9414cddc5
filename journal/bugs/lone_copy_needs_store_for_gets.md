# Open: lone copy needs store for gets

**How it showed.** K33. One node of two is paused, and the other serves gets alone. The view store then goes down, and those gets time out,
though the memory's node is healthy. They did so too once the paused node was back.

**Cause.** With its mirror silent, only the store could tell a primary that it had not been deposed (`Primary::holds_lease`).

**Fix.** The second case is mended: the node with the dormant copy grants a lease, which it waits out before it takes over. The first
cannot be mended safely. The primary hears neither the store nor the other holder, and that is just what it would hear if it were
itself cut off. Then the other two would expel it in the end, as they must after a crash, and confirm new writes. Its gets would be stale.

Answering all the same is the planted bug `alone_without_lease`. It was built and run again, and the simulator showed the stale get. A longer
lease from the dormant copy's node was thought through, and not built. It could cover the first `FERRY_EXPEL` of the pause and no more. For
that it would trust a clock thirty times as long, and delay some takeovers after a crash by as much.

**Test.** `Service.ADormantCopysNodeThatIsBackGrantsTheLeaseWithoutTheStore`, and for what is left
[`open.lone_copy_needs_store_for_gets`](../../tests/open/lone_copy_needs_store_for_gets.sh), which is expected to fail.

**Cost.** None measured.
