# Forged resets ended launchers

**How it showed.** A firewall answered everything between the keeper of the log and both holders of a fenced word with TCP resets, for over
twice `FERRY_EXPEL`. Nothing crashed. The holders' launchers exited, and the word was lost.

**Cause.** `OwnStore::fate_of_keepers` took a reset from a keeper's port for proof that its process had ended. `Neighbours` did the same with
the ports of agents, for a launcher that has no ranks but may keep the log, or agents with copies.

**Fix.** Each launcher holds an idle connection to the launchers of the keepers, and of the next machine (`launcher/tethers.h`). A firewall has nothing
to answer there. While it is open, a reset counts as silence.

A launcher that has outlived its member of etcd notes that in the folder, so that the others believe the reset all the same.

**What remains.** A reset is believed if the firewall was there before the idle connection was made.

**Test.** `lifetimes.power_cuts.only_resets`, and `launcher.FolderWithEtcd.JobEndsWithMostOfItsMembersAndTheirDisks` for true resets. The change to `Neighbours` has no test of its own.

**Cost.** Up to six idle connections from each launcher. A keeper's machine that has rebooted counts as silent.

**Attack.** A reviewer who did not write it read it and ran its test, and found no fault.
