# A launcher that stands by outlives its job

**How it showed.** With `--restart-agents`, one of [two launchers of a machine](two_launchers_depose_each_other.md) stood by. The other, and
the rest of the job, were then killed. It never ended, and said nothing.

**Cause.** The log outlived the job, and had the other launcher's agent alive, since nobody was left to expel it. The supervisor
(launcher/supervisor.cpp) called the other machines only while it had agents, or had none left to start.

**Fix.** It also calls them while it waits to start one, and ends with status 1 if they have gone.

**Test.** `Folder.ALauncherThatStandsByDoesNotOutliveTheJob`.

**Cost.** One call a second from such a launcher.

**Attack.** A reviewer who did not write it read whether a launcher that stands by could now end during a cut or a pause. It cannot: every other agent
must refuse its calls. They ran its test, and no new case.
