# After a short pause, a machine put back a log that lacked its own failover

**How it showed.** The tester who attacked [the second fix for older folders](put_back_makes_two_histories.md) found it, and putting back has caused it. A machine was paused for 1.1 s, while
two others took over its memory and fenced writes. Both crashed just as the folder went back to an older state. The first put back what it knew, and read an overwritten value. Before, its get gave
`FERRY_ERR_LOST`.

**Cause.** An absence of under 2 s counts as being in touch, and a failover takes about 1 s.

**Fix.** None was built. A tighter limit would only narrow it, and launchers would have to ask each other what they know. Putting back was kept, since
[the wrong answer that it mends](old_folder_takes_back_fenced_write.md) takes a pause and an older folder, and this one takes two crashes besides.

**How it ended.** It was mended by [asking the other launchers](../recall.md). One of three is no majority, so the machine puts nothing back, and says
whom it waits for. Had the folder gone back to just what it knew, it would have seen no loss: that is [the bound](etcd_comes_back_old_to_nobody.md).

**Test.** `lifetimes.older_folder.short_pause`, and `AStoreThatForgets.GetsNothingBackFromAMinority` in the simulator.
