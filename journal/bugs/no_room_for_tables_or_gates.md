# A table of sizes, or a repair's gate, ended agents

**How it showed.** Suspected from reading, and then shown. Under a ulimit, a job of 36 ranks made many small segments with uneven
parts, and an agent exited. So did one with a full heap that was asked to be a mirror.

**Cause.** `Heap::allocate_metadata` exited when it had no room. A table was made only after its collective had finished, when it
was too late to refuse.

**Fix.** The conductor sets room for a table aside when a rank enters the round, and otherwise adds a refusal, so every rank gets
`FERRY_ERR_NO_MEMORY`. A node without room for a gate declines the copy, as it does one whose segments do not fit.

**Test.** `limits.AgentsOutlive.MoreTablesThanFit`, and the scenario `Room.ANodeWithoutRoomForAGateDeclinesACopy`.

**Cost.** In a job of 32 ranks or more, each node keeps 8 bytes of addresses for each rank ready.

**Attack.** A reviewer who did not write it had two groups of 24 ranks allocate uneven segments at once in a full heap until
they were refused, free them, do it again, and then lose a node. The sizes were right, and no agent ended.
