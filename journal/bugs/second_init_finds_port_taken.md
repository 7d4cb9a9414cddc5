# Open: second init finds port taken

**How it showed.** With FERRY_PORT set, a program that calls ARMCI_Init again after ARMCI_Finalize (GA_Terminate, then GA_Initialize; or a
second ferry_init_mpi) is aborted with "cannot listen ...: Address already in use". Without FERRY_PORT the same program runs.

**Cause.** ferry_finalize (lib/api/job.cpp) returns while the node's agent still has its port, and choose_endpoint
(lib/startup/bootstrap.cpp) tries that port only once.

**Fix.** None yet. The script says what is known.

**Test.** [`open.second_init_finds_port_taken`](../../tests/open/second_init_finds_port_taken.sh), which is expected to fail.
