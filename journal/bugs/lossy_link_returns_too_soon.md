# A link that still lost packets got its copies back

**How it showed.** Five stories of lost packets had gone with the old rules for slow nodes. Written again for [eviction](../eviction-review.md), they showed two ways back.

**Causes.** Losses counted only as the wait of a marker, and a marker goes only in a round that finds a write unconfirmed. A node whose few writes fell between its rounds looked well, took its copies back, and lost them again.
And the view forgot that a node was slow when its agent failed, which brought back [an older bug](restarted_agent_forgets_losses.md).

**Fix.** Every round reads the losses of each connection in use. A verdict stays with the machine: a new agent there inherits it, and waits as if it had just been late.

**Cost.** After a restart, a node that was slow and has mended gets its memory back after 8 to 24 leases, and not at once.

**What remains.** A node without ranks or copies sends too little to show losses. After that wait it tries, as any does.

**Tests.** `Shedding.ALinkThatHasBegunToKeepLosingPacketsStaysShed` and `ALossyLinkStaysShedWhenItsAgentIsRestarted`. The simulator loses no packets, so they set what the connections count.
