# A rejoin took an agent for dead that it could not reach for a few seconds

**How it showed.** By reading. A `--rejoin` that was run by mistake, or twice, called its machine's earlier agent. After 3 s and a lease of silence it reported that agent's end.
The agent might be paused, or out of reach of the new launcher alone. Its ranks then failed long before `FERRY_EXPEL`, even if it had the last copy of some memory.

**Cause.** Two parts of ferry each judged a silence. Only the agents' judgement knows about last copies, and about its own hearing.

**Fix.** The launcher's has gone, with the 5 s of [an earlier fix](late_rejoin_deposes_younger_agent.md). A rejoin reports an agent's end only if its machine refuses the call.
Otherwise it waits for the expulsion, for at most `--start-timeout`.

**What remained,** until [a later fix](rejoin_believes_a_firewall.md). A firewall that answers with resets could still pass for that machine. It takes the operator's word as well, by `--rejoin`. To make the report void for a last copy was
weighed. Then two holders that lose power and come back would always need `ferry drain --gone`, and that is far likelier.

**Test.** `launcher.Folder.ARejoinDoesNotTakeASilentAgentForDead` and `ARejoinReplacesASilentAgentOnceItIsExpelled`.

**Cost.** A machine that is replaced at another address joins after `FERRY_EXPEL`, and not after 4 s. One that has been started again at its own is as quick as before.
