# Open: tallies grow with the job

**How it showed.** K43. Each node holds a tally for every rank of the job that adds to it in a pool, and sets room aside for them. So over
the job that memory grows as the square of the ranks. The script compares the room on one node, in jobs of 2 and of 8 nodes.

**Cause.** Ledger::affordable_cells, and core/replication/receipts.h, keep a tally for each task in hand in every copy.

**Fix.** None yet. The script says what is known.

**Test.** [`open.tallies_grow_with_the_job`](../../tests/open/tallies_grow_with_the_job.sh), which is expected to fail.
