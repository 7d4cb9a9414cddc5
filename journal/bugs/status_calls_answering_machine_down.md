# ferry status called a machine down without asking it

**How it showed.** An independent test of the operator's commands stopped an agent, but not its launcher. From another machine, `ferry status` called that machine down, and `ferry drain --gone` gave the node up.

**Cause.** An inquiry ended once each node had reported or was missed by a partner.

**Fix.** Only a report, or the job's word that a node has failed or is vacant, excuses its launcher from answering. A shorter wait for missed nodes lost: a slow launcher would be called down again.

**Test.** [`stories.status_asks_machine_of_missed_node`](../../tests/stories/status_asks_machine_of_missed_node.sh).

**Cost.** While a machine is frozen or cut off and not yet expelled, each look takes the full 3 s.

**Attack.** An independent reading of the change and its story found no fault. No other scene was tried.
