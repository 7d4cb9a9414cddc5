# Open: stranger takes next socket name

**How it showed.** Under MPI, another user of the machine sees the name of node 0's socket, and takes that of node 1 first. The job cannot
start. The stranger gets no data.

**Cause.** start_agents (lib/startup/bootstrap.cpp) makes all names from one random word and the node's number.

**Fix.** None yet. The script says what is known.

**Test.** [`open.stranger_takes_next_socket_name`](../../tests/open/stranger_takes_next_socket_name.sh), which is expected to fail.
