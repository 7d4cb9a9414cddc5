# A run that was put back misled a later job's rejoiner

**Found by** an independent test of [the fix for an emptied folder](empty_folder_bars_arrivals_to_own_etcd.md), which had brought it.

**How it showed.** A job still ran after another had taken its name, and somebody deleted its files. They came back, and the later job's `--rejoin` was refused.

**Cause.** Only a mark in the earlier run's folder said that it was superseded. Its launchers put back the call, but not the mark.

**Fix.** The later job's call names the runs that it has superseded and left there. A run that another's call names is not found by the job's name. That also holds if both are put back.

| What lost | Why |
|---|---|
| The earlier job remembers the mark, and puts it back | The folder may be deleted before it has looked. |
| A run is put back with the mark if another is there | The other may be a dead job's, in a restored folder. |

**Test.** `stories.put_back_run_misleads_rejoiner`.

**Cost.** One more field in the call, which may be missing.

**What is left.** If the earlier run's files are missing just as the later job begins, neither knows of the other.

**Attack.** An independent test ran three jobs of one name at once, each with its own etcd, and deleted all their files. All three runs came back, and `--rejoin` went to the last. Their ends left no files (one run).
