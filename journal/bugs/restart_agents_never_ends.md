# A launcher kept empty agents running for a job that had vanished

**How it showed.** With `--restart-agents`, all other machines crashed, and the last one lost its ranks too. Its launcher stayed, with an empty agent.

**Cause.** A launcher asked whether anybody else was left only once it had no nodes, and with restarts it always has one.

**Fix.** It also asks once it has no ranks (`launcher/neighbours.h`), and ends with status 1 if no other machine's agent answers. In the case
that first showed this, the last machine no longer loses its ranks at all: see [that bug](last_machine_gives_itself_up.md).

**Test.** `launcher.Folder.EmptyAgentsAreNotStartedForEver`.

**Cost.** One call a second from a machine that has only empty agents.

**Attack.** A reviewer who did not write it only read the change, and found no fault.
