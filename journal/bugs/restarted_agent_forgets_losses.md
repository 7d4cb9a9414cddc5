# A restarted agent took back memory over a link that still lost packets

**How it showed.** In the simulator, a node shed its memory because its link lost packets, and its agent was then restarted. The node took its
roles back though the link was as bad. No data was at risk.

**Cause.** The view keeps that a node has shed, but only the agent knew why. Since [an earlier fix](mended_node_tests_badly.md), one lossy reading
keeps away only a node that shed for losses. A new agent took the reason for slowness, and its tests were over before it had three readings.

**Fix.** An agent that has not shed itself assumes that the reason was losses.

**Test.** The simulator's `Shedding.ALossyLinkStaysShedWhenItsAgentIsRestarted`, which sets the gauge by hand.

**Cost.** One lossy reading keeps away a restarted node that had shed for slowness, until the next clean one.

**Attack.** A reviewer who did not write it read the change and ran its test. The assumption matters only while the node has shed, and only
to whether it returns. Nothing came of it.
