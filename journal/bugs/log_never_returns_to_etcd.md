# The log never returned to etcd

**How it showed.** Of three machines, one was warned and left, so the log moved from etcd to one launcher. The machine then rejoined. Though all
memory had two copies, the crash of that one launcher's machine ended the job.

**Cause.** After the move the log was in that launcher's memory alone.

**Fix.** It still does not return, but it no longer needs to. The new keeper [writes it to the folder](two_machines_lose_their_keeper.md), with
all that etcd had. If that keeper dies first, any other launcher writes that first batch, which is the same for all.

**Test.** `launcher.Leaving.TheLogOutlivesTheMachineThatItHasMovedTo`.

**Cost.** From the move on, failovers wait while the folder hangs.

**Attack.** A reviewer who did not write it had the check crash machines in turn after the move, and had one leave after the folder was deleted. The jobs went on.
