# Stranger takes next socket name

**How it showed.** Under MPI, another user of the machine sees the name of node 0's socket, and takes that of node 1 first. The job cannot
start. The stranger gets no data.

**Cause.** start_agents (lib/startup/bootstrap.cpp) makes all names from one random word and the node's number.

**Fix.** The first rank of each node draws a random word of its own for the name.

**Test.** `Unlaunched.OneSocketsNameDoesNotGiveAwayTheNext`.

**Cost.** One more allgather of 8 bytes at the start.

**Attack.** A reviewer who did not write it read how each name is chosen and when it is bound, and found no way to know one early. No variant was run.
