# Open: a Python block misses a write that only a flag has ordered

**How it showed.** What stays of [python_block_misses_a_store](python_block_misses_a_store.md). Rank 1 assigns 5 to an element of rank 0's
tile, fences, and raises a flag. Rank 0 sees the flag and stores 0, which its copy still has. The element stays 5.

**Cause.** A block catches up only at collectives and locks. Those are what the guide and `ferry.h` ask for, but in place a flag did too.

**Fix.** None. To catch up after every get and atomic would fetch all of the block each time, and would still miss a message of MPI's.
A block in place loses fenced writes in a pause, as the other page shows, and that needs no element with two writers.

**Test.** [`open.python_block_misses_write_behind_flag`](../../tests/open/python_block_misses_write_behind_flag.sh), which is expected to fail.
