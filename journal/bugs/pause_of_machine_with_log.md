# A long pause of the log's keeper ended the job (K3)

**How it showed.** The launcher that kept the log was stopped for over twice `FERRY_EXPEL`. The other machines exited, with their memory.

**Cause.** `JobStore::is_lost` took any silence of that length for a crash.

**Fix.** Before a launcher gives up, it calls the keepers' ports. The kernel of a paused process still accepts. If the keeper does, or a
majority of etcd's members, the wait begins again. A machine that is frozen or cut off as a whole still looks like one that has crashed.

**Test.** `launcher.Folder.JobOutlastsALongPauseOfItsKeeper`.

**Cost.** A job whose keeper is never resumed waits until somebody ends it.

**Attack.** A reviewer who did not write it tried an outage of the whole network of eight times `FERRY_EXPEL`, which ended every launcher. That
[has been mended](network_outage_ends_the_job.md) too.
