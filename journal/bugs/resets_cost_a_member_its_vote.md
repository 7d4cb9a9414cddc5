# A firewall's resets and one crash ended the job

**How it showed.** A firewall answered for one of three machines with TCP resets, for 12 s. The first machine crashed, and the cut healed.
The other two had all the memory, but no log, and exited.

**Cause.** [The fix for two members](two_members_need_each_other.md) took a reset from a launcher's port for its death. The machine lost its
vote, and etcd shrank to the one that then crashed.

**Fix.** A member keeps one of its calls to each other member's launcher open, and sends nothing on it, so a firewall has nothing to answer. The
kernel closes it when that launcher ends. While it is open, a reset counts as silence.

**What remains.** A reset is still believed if no call has ever been accepted, or if something has also closed the idle one.

**Test.** `lifetimes.power_cuts.beside_resets`.

**Cost.** One idle connection from each member to each other. After a machine's reboot, its vote stays until it is expelled or rejoins.

**Attack.** A reviewer who did not write it let the firewall answer for 18 s while the launcher behind it ran on, and then crashed the first
machine. The idle calls stayed open, and a fenced word was kept. By reading only: 128 other idle callers of that launcher push the idle call out,
and a reset is then believed again.
