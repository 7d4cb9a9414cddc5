# Ranks of two versions did not say so

**Found by** an independent test of upgrades.

**How it showed.** In an MPI job with two versions of libferry, `ferry_init_mpi` blamed the agent after a minute, or MPI aborted.

**Cause.** The ranks exchanged structures whose layouts had changed, and had compared no versions.

**Fix.** The release begins by gathering a byte, and hears a message from the first rank whose byte is not 0. Each rank now first sends a byte for its protocol, which counts as such a failure unless all agree.
So the release prints the message too. An exchange of another size lost, since MPI aborts on that.

**Cost.** One more allgather of a byte at the start.

**Test.** `stories.ranks_of_two_versions_say_so`.
