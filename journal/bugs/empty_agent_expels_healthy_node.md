# An empty agent expelled a node with ranks

**How it showed.** Under `--restart-agents`, one cut link cost the ranks of both its ends.

**Cause.** The expelled node came back empty, still could not hear the other, and had an equal say.

**Fix.** An empty agent gives way to a node with ranks: it asks for it in the log. That node answers, and from then on watches the
one that asked.

**Test.** The simulator's `Expelling.AnEmptyAgentGivesWayToANodeWithRanks`.

**Cost.** A crashed node that only empty agents watch is expelled after twice `FERRY_EXPEL`.

**Attack.** A reviewer who did not write it ran the case again, and 4,000 seeds of the simulator in which agents were restarted
all through overlapping cuts, pauses and a crash. No data was lost.
