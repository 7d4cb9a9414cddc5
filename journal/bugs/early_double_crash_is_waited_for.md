# A double crash just after the start was waited for without end

**How it showed.** Two of three machines were killed within 50 ms of the job's start. The third took them for last holders that were only cut off,
and waited. The case of [restart_agents_never_ends](restart_agents_never_ends.md) showed it in three runs of four.

**Cause.** [The idle connection that proves an agent's end](long_cut_of_last_holders.md) was dialled only at the conductor's next tick after that
agent's first answer.

**Fix.** It is dialled on that answer. And an agent lets its ranks in only once it has dialled each partner that is not silent. So the connections
are there before the first barrier ends.

**What remains.** Both crash before `ferry_init` has returned, or just as they wake from a pause that began before it. `ferry drain --gone` ends the wait.

**Test.** `lifetimes.last_holders.early`, which holds those dials up.

**Cost.** `ferry_init` takes a few round trips more, or one lease if a partner is silent. Not measured.

**Attack.** A reviewer who did not write it delayed the dial, and the wait came back. That reviewer added the second half of the fix.
Another tried to make that half hang a start. The dials were dropped for good, alone and while a node was killed or paused. A node was also cut off from
the start, from TCP alone and from both protocols. All five jobs ended well. Where only the dials are dropped, `ferry_init` takes 5 s.
