# A rank joined another user's agent

**How it showed.** Another user made an agent die, took the name of its socket, and read the data of the rank that called there.

**Cause.** The agent checked who called it, but the rank did not check who listened.

**Fix.** `connect_to_agent` refuses a listener of another user, before it sends anything.

**Test.** `Run.ARankRefusesTheSocketOfAnotherUser`, which needs root.

**Cost.** None. The agent already demanded the same user.

**Attack.** A reviewer who did not write it ran the reproducer, and looked for other named local sockets. There is only this one, and both
ends now make the same check. Nothing broke.
