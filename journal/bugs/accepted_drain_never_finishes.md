# A drain was accepted and never finished

**How it showed.** An independent test of the operator's tools. With three zones and room for one more copy on each node, `ferry drain` moved three copies of four, and failed.

**Cause.** The command looked for one placement that fits. Each primary chooses by itself, so the first copies can take the only places of the last.

**Fix.** A drain is accepted only if no order can get stuck: for each copy, the others are too few or too small to fill all nodes that may take it. That also counts that a copy
may not join its primary's machine.

**What lost.** Agents that follow the command's plan, or move third shards out of the way. The view has neither sizes nor room, and a mirror that is moved away wants to go back to its buddy.

**Test.** `stories.accepted_drain_never_finishes`.

**Cost.** Some tight drains that would have finished by luck are refused. `--force` tries them. Nodes that share their machine's last memory are each taken to have all of it here.

**Attack.** An independent test read the change, and repeated its story on one, two and all cores. It tried no other case.
