# An agent without ranks was refused for want of their buffers

**How it showed.** With `--restart-agents` on a full machine, which is where the kernel kills agents, the new one exited once a second with
"ranks need 16 MiB for buffers and queues". `--rejoin` made the same check. Where there was room, such an agent took 1.5 MiB from new mirrors for each rank that it did not have.

**Cause.** The node's file took its ranks' least memory when it was made. An agent learns from the log whether it is its node's first, and only after it has joined.

**Fix.** Whoever starts an agent says whether it has ranks.

**Test.** `limits.InAControlGroup.ThatIsFullAnAgentWithoutRanksCanStart`.
