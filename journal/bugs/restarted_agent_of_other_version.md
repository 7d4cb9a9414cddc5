# An agent of another version is restarted for ever

**Found by** an independent test of the operator's side.

**How it showed.** After an upgrade in place, `--restart-agents` started the new agent. It joined the log, could talk to nobody, and stalled all writes until its expulsion, again and again.

**Cause.** The launcher started whatever lay at the path.

**Fix.** It compares the file with the one that it began with, and goes on without the node if they differ. Running the old one from an open descriptor lost: the process would lose its name, and its libraries may have changed too.

**Test.** `stories.other_agent_is_not_restarted`.

**Cost.** That node stays away.
