# A lane could keep its 2 MiB after a recall

**Found by** a review of [the copies for replies](../cost-of-an-operation.md).

**How it shows.** Eight lanes have each just taken a page for copies. An allocation lacks room, and recalls the surplus. When it has been refused, the node still has up to 14 MiB of those pages, which go within 2 s.

**Cause.** A recall is one flag. The first lane that has no further buffers or cache to give back clears it, and a lane that wakes later never sees it.

**Why it stays.** A fix would count recalls in the node's header, wake every lane for each, and have the allocation wait for them all. None was tried.

**Test.** `open.lanes_keep_pages_after_recall` measures the pages that stay. It does not show an allocation that they alone keep out. That was tried in a made-up control group which follows the node's true use, but which sizes fitted there varied from run to run.

**Mended by deletion.** Lanes [keep no such copies any more](../records.md#lent-replies), and the test went with them.
