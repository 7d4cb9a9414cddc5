# One node that kept crashing failed a sound pool

**How it showed.** An independent test of [the limit on crashes](task_that_kills_its_node.md) killed one node of two three times during one
long task. The pool ended with `FERRY_ERR_TASK`. Before that limit, the other node had finished it.

**Cause.** A newcomer begins with its predecessor's task. So all crashes of one bad node fall on one task, which was given up before any
sound node had tried it.

**Fix.** Of one node's crashes in a row, only two count. So a task is blamed only once it has been on two nodes.

**What lost.** To count them as one. A task that does kill its nodes then went through all of a job of three whose agents are restarted: nine
times on the first, and once on each other. With two it is stopped after the second node. To have the newcomer leave the task to a meeting:
it would need a second cell, which a pool on full nodes lacks.

**Test.** `tests/stories/one_bad_node_fails_pool.sh`.

**Cost.** A task that kills its node does so after each restart, until the others have run out of tasks. In a job of two nodes it then takes
the other one too.
