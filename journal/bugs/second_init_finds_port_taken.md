# Second init finds port taken

**How it showed.** With FERRY_PORT set, a program that calls ARMCI_Init again after ARMCI_Finalize (GA_Terminate, then GA_Initialize; or a
second ferry_init_mpi) is aborted with "cannot listen ...: Address already in use". Without FERRY_PORT the same program runs.

**Cause.** ferry_finalize (lib/api/job.cpp) returns while the node's agent still has its port, and choose_endpoint
(lib/startup/bootstrap.cpp) tries that port only once.

**Fix.** A port that is in use is tried again for 10 s, twice the time in which the agent of a job that has ended must go.

**Test.** `Unlaunched.APortThatIsAboutToBeFreeIsWaitedFor`.

**Cost.** The error for a port that another program holds comes 10 s later.

**Attack.** A reviewer who did not write it read it, and found nothing. No variant was run.
