# A keeper that a rejoin had replaced did not leave when it was warned

**How it showed.** On the rig. The nodes of machine 0 died, and its launcher stayed, since it kept the log. Another launcher rejoined as machine 0. SIGTERM then did not end the first,
which stayed until the job was over. On `6bee394d` it left within a second.

**Cause.** [A claim](two_rejoins_share_a_machine.md) makes the announcements of the earlier launcher void. A machine leaves only once the log shows that it wants to, and so this one never did.

**Fix.** A launcher that has been replaced ends at once when it is warned. It has no node, and a machine whose log is in its memory alone cannot be rejoined. So the log is in the folder,
where the others go on with it.

**Test.** `launcher.Folder.AKeeperThatWasReplacedLeavesWhenItIsWarned`.

**Cost.** The log does not move to another keeper then. The others take to the folder after 2 s, as when a keeper is killed. If the folder has filled up since the rejoin, the job
ends with this launcher.
