# Bound: holders that were wrongly given up go on answering their own ranks

**How it showed.** The check paused both holders of some memory with their launchers, and said `ferry drain --gone` of them. The other ranks
got `FERRY_ERR_LOST`. When the two woke, their ranks' gets of that memory succeeded for about 50 ms, until the log reached them. With a cut in
place of the pause, a put and a fence succeed too. It takes an operator who is wrong. No rank that stays in the job saw anything amiss.

**Cause.** A primary and its mirror renew each other's lease without the view store, so that healthy memory carries on while the store is down.

**What was tried.** No change of the protocol, since none can keep that promise. Take two runs. In one, the store's machine and all others
are paused. In the other they are cut off from the two holders, and the operator gives those up. The two get the same messages in both. They must
answer in the first, so they do in the second. The order could wait until they have stopped for want of the store, only if they did stop in
every long outage of it. A rule for nodes that have just been paused would leave the cut as it is.

So only the operator can rule this out. [The manual](../../docs/observing.md#ferry-drain), the option's help and the agent's message now say
to switch the node off first. That is no fix.

**Test.** `tests/stories/given_up_holders_answer_own_gets.sh`.

**How it ended.** The argument above was read again, and holds. The case is [not promised](../../docs/not-promised.md). The script that was
expected to fail has gone, and another asserted what is documented.

**A second look,** by a tester who wrote neither. The argument holds. The script did not look at the status of the two holders' put and fence, so it
could have passed without a write. It now demands that both succeed.

**Later** it was [mended for writes](given_up_holders_confirm_lost_writes.md).
