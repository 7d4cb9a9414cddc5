# Open: a sealed get waits for etcd's election

**How it showed.** The tester who checked the promises found it, in seed 80108. One of three machines was paused, and it led the job's etcd.
Gets of its sealed memory took 2.2 to 2.5 s, where they take 0.15 s if another machine leads. No value was wrong.

**Cause.** A reader asks the mirror only while the view store vouches that the reader's own node is still in the job. That lapses in the election.

**Fix.** None was tried. Without the store's word, a node that has been expelled could read sealed bytes that have since been overwritten.

**Test.** [`open.sealed_get_waits_for_election`](../../tests/open/sealed_get_waits_for_election.sh), which is expected to fail.
