# A machine that was killed twice was waited for

**How it showed.** We found it by reading, and an independent test confirmed it. A machine was killed with its launcher, rejoined, and was killed again.
The first death was noticed at once. After the second, collectives waited for `FERRY_EXPEL`.

**Cause.** After a call that fails, `ExitWatch` does not call that node again for `FERRY_EXPEL`. But a failed call is part of every proof of death, and
the pause held for the node's next agent too, which so went unwatched.

**Fix.** The pause holds only for the agent that was called. Comparing with the agent of the last good connection would have needed no new field, but
behind a proxy there never is one, and every answer would have caused a call.

**Test.** `stories.machine_killed_twice_is_waited_for`, which fails on `9c759a98`.

**Cost.** None.
