# While the log was down, `ferry status` counted a dead node's copies

**How it showed.** With the keeper of the log paused and a node killed, `ferry status` called that node silent, but said that
all shards had two copies. A tester of the saves and the operator's tools found it.

**Cause.** It went by the view alone, which cannot change without the log.

**Fix.** A node's report says which shards each of its silent partners holds. If that partner gives no report either, those
shards count as unprotected, and the text and `ferry top` set them apart. The list `shards` of `--json` and the gauge
`ferry_shards` still follow the log. For its first lease a dead node is only `unseen`, and its copies count.

**Test.** `Copies.OneOnASilentNodeDoesNotCount`.

**Cost.** The report that launchers give to `ferry status` has one more field, so both must be of this version.

**Attack.** A tester who did not write it paused the log, and then killed one, two or three nodes, or paused one. One kill followed an
earlier failover. No shard with a dead holder was called mirrored. But if both its holders are silent, the text still says that one copy
is on a silent node, and calls it unprotected; only its unknown size sets it apart. The test fails without the fix, and passed eight
times on two cores.
