# Open: init without heap leaves alone

**How it showed.** One allocation fails on one rank in ferry_init_mpi. That rank returns alone, and the other waits in MPI for ever.

**Cause.** start_agents and Peers::allgather (lib/startup/bootstrap.cpp) allocate outside Peers::together.

**Fix.** None yet. The script says what is known.

**Test.** [`open.init_without_heap_leaves_alone`](../../tests/open/init_without_heap_leaves_alone.sh), which is expected to fail.
