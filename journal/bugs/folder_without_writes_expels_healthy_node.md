# A folder that took no writes expelled healthy nodes

**How it showed.** Nine machines had outlived their keeper. Their folder was full for 50 s, and a rank died meanwhile. When there was room again, its healthy
node was expelled. So was a machine whose own mount was read-only, after a pause of the keeper had sent it to the folder.

**Cause.** The first is [the mistake that etcd's client had made](full_etcd_expels_healthy_nodes.md): a machine with something to append got no confirmations, and so seemed to
have lost the log alone. In the second, a machine that had taken to the folder never turned to the keeper again.

**Fix.** A machine whose writes are refused goes on confirming, unless another has written since. If it is not the keeper, and the keeper's launcher is not known to have
ended, it turns to that. And since a keeper that cannot write now answers, the others also try the folder when their events have not landed for 2 s.

**Test.** `store.FolderLog.ThatTakesNoWritesStillConfirms`. In `launcher.FolderWithEtcd`: `AMachineThatCannotWriteToItGoesBackToTheKeeper` and
`TakesTheEventsThatTheKeeperCannotWrite`.

**Cost.** A machine that alone cannot write, and has no keeper to turn to, is now waited for until another writes. It used to be expelled.

**Attack.** A reviewer who did not write it killed the keeper just after a machine had turned to it. [That machine ended too](failing_folder_and_dead_keeper.md), which is now fixed.
Whole jobs of two and three machines on an imitated NFS, where up to half of all links succeeded but reported a failure, counted every accumulate once.
