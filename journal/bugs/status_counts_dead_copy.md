# While the log was down, `ferry status` counted a dead node's copies

**How it showed.** With the keeper of the log paused and a node killed, `ferry status` called that node silent, but said that
all shards had two copies. A tester of the saves and the operator's tools found it.

**Cause.** It went by the view alone, which cannot change without the log.

**Fix.** A node's report says which shards each of its silent partners holds. If that partner gives no report either, those
shards count as unprotected, and the text and `ferry top` set them apart. The list `shards` of `--json` and the gauge
`ferry_shards` still follow the log. For its first lease a dead node is only `unseen`, and its copies count.

**Test.** `Copies.OneOnASilentNodeDoesNotCount`.

**Cost.** The report that launchers give to `ferry status` has one more field, so both must be of this version.
