# A double crash just after the start was waited for without end

**How it showed.** Two of three machines were killed within 50 ms of the job's start. The third took them for last holders that were only cut off,
and waited. The case of [restart_agents_never_ends](restart_agents_never_ends.md) showed it in three runs of four.

**Cause.** [The idle connection that proves an agent's end](long_cut_of_last_holders.md) was dialled only at the conductor's next tick after that
agent's first answer.

**Fix.** It is dialled on that answer.

**What remains.** A double crash within the few round trips of that dial. `ferry drain --gone` ends the wait.

**Test.** None of its own, since it would race with the dial. The case passed twelve runs of twelve. `lifetimes.last_holders.killed` covers the watch.

**Cost.** None.
