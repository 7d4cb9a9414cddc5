# A test took an agent that was just starting for one that was left

**Found by** a full run of the tests, once, under ThreadSanitizer. `b208ffd2` has the same fixture.

**How it showed.** `ARankKilledWhileJoining.LeavesNoAgent` said after 108 ms that an agent was left, though it allows 5 s.

**Cause.** It waited while it found an agent by name, and then looked once more for its verdict. So the first look had found none, and the second one. We infer that the agent was being started in between, when it has no name yet.

**Fix.** An agent is gone only if two looks 20 ms apart find none, and is left only if one finds it after the 5 s.
Somebody else read the change, and had all processes looked for together, so that no pause adds to the limit. An agent that has no name through both looks is still not checked.
