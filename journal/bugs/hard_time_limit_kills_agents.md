# A hard limit on processor time killed both holders

**How it showed.** Known. Under `ulimit -t`, the kernel sends SIGKILL to a process that reaches the hard limit. Agents work alike, and a busy one
can get there before its ranks do. So a job with `--survive` could lose both copies without any fault.

**Cause.** Agents inherit the limit, and cannot ignore that signal.

**Fix.** `ferry run --survive` refuses to start under a hard limit, and names it. A soft one is only a warning, which agents ignore. Without
`--survive` the first process to reach the limit ends the job, whichever it is. Jobs without a launcher, as under MPI, [have their own page](time_limit_kills_unlaunched_agents.md).

**Test.** `AJob.ThatIsToSurviveIsRefusedUnderAHardLimitOnTime`. It fails on the programs of `fb4f3ef`, where that job starts and exits with 0.

**Cost.** Such jobs are refused even if they would never have reached the limit.

**Attack.** A reviewer who did not write it read it and ran its test, and found nothing new. A plain `ulimit -t` sets both limits, and so is refused too.
