# A rank without heap left ferry_init_mpi alone

**How it showed.** One allocation failed on one rank in `ferry_init_mpi`. That rank returned, and the others waited in MPI for ever.

**Cause.** `start_agents` allocated between its exchanges, and so did the exchange that agrees on failures.

**Fix.** That exchange uses static memory, and every allocation is in a step that it covers. All ranks get `FERRY_ERR_NO_MEMORY`, and may
call again. Two streams could have swallowed the failure, and a `directory_iterator` aborted the rank; those are mended too. Once all
agents run nobody waits in MPI, and as before a rank without heap then fails alone, and may call again alone.

**Test.** `Bootstrap.LackOfMemoryOnOneRankLeavesNoneWaiting`, in `mpich.bootstrap` and `openmpi.bootstrap`.

**Cost.** One more exchange at the start, and 1 MiB of address space.

**Attack.** A reviewer who did not write it only read the change, and found no fault.
