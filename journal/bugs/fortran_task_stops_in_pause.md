# A pause stopped a Fortran pool

**How it showed.** One node of two was paused for longer than `FERRY_TIMEOUT`, under a Fortran pool without `stat`. A task's accumulate, flush
or fence gave `FERRY_ERR_TIMEOUT` and stopped the program, which ended the job. With default settings that takes a pause of 10 to 30 s.

**Cause.** [Those calls got their timeout back](task_waits_without_timeout.md), since a loop in C may ignore it. Fortran stops at any error.

**Fix.** While a pool is open, they wait as the pool's own calls do: they say so at each timeout, and give up after `FERRY_GIVE_UP`. An accumulate
that has timed out is accepted, so it is fenced and not issued again. With `stat`, or outside a pool, nothing has changed.

**Test.** `Bindings.FortranTaskInAPause.*`. `Bindings.FortranPoolGivesUp` shows that the wait has an end.

**Cost.** None in speed that we know of; it was not measured.

**Attack.** A reviewer who did not write it read it, and found nothing. Each section of an array is one call, so an accumulate that times out has
been accepted whole.

**Attack.** A reviewer who did not write it paused one node of two under 13 kinds of task: with requests, large and strided accumulates, gets, puts, fills,
atomics and accesses. All were right. Pausing a rank with two threads on one node [still stopped the job](fortran_refused_accumulate_stops_task.md).
