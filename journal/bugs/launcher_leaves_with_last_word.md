# A launcher left with its ranks' last words while the store was away

**Found by** somebody else's attack on [the rule of last words](../last-words.md), which had caused it. No release has it.

**How it showed.** With only `FERRY_TIMEOUT` set, a node crashed during an outage of etcd of 20 s. The pool ended with `FERRY_ERR_TASK`, since the node had "vanished". Outages of 6 s did no harm.

**Cause.** A launcher without nodes gives its last events 10 s to land. Until now others could do without them.

**Fix.** One that has passed on last words stays until they have landed, for as long as another machine answers.

**Test.** `stories.launcher_leaves_with_last_word`.
