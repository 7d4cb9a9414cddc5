# An agent took the end of a filter, or of its machine's step, for the end of the job

**How it showed.** Three nodes ran as under MPI. Node 1's rank died, and so did the reader of its standard error. The job went on. In a later cut of
over ten times `FERRY_EXPEL` that agent ended, and a get gave `FERRY_ERR_LOST`. The same happened with the variables of `srun`, if both went in the cut.

**Cause.** [An earlier fix](agent_without_ranks_ends_in_cut.md) took an unread standard error for proof that the job has ended. But the reader may
be a filter, and `srun` leaves a machine with its last task there.

**Fix.** Only `mpirun` counts. And a node that has answered since the reader went is waited for without limit, since that did not end the job.

**Test.** `lifetimes.unlaunched_cuts.unread` and `.deserted`, in which one node now has the variables of `srun`. Both failed on the loss.

**Cost.** Under `srun`, [an agent stays](rankless_agent_outlives_job.md) after a loss of power unless Slurm kills what a step leaves behind. No real
Slurm was tried. A filter that ends within the long cut itself [needed a further fix](filter_ends_agent_in_cut.md).

**Attack.** A reviewer who did not write it ended over 100 jobs under Open MPI and MPICH: well, without `ferry_finalize`, by `exit` or `MPI_Abort`, by killing
ranks and agents, and by signals to `mpirun`. Some ranks were outside its process groups, or went on after errors. No agent stayed, and `mpirun` returned.
