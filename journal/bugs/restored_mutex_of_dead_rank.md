# A mutex that was locked in a save could never be locked again

**How it showed.** A rank died while it held a mutex, and the survivors saved the segment. In every job that restored it, `ferry_lock`
gave `FERRY_ERR_UNREACHABLE` for ever.

**Cause.** The word was only the holder's rank plus one, and the new job had a live rank of that number.

**Fix.** The word has a tag of its segment's id, and one with another tag is taken over with `FERRY_ERR_RANKS_FAILED`. That also serves a
restore in the same job, and bytes that `ferry_saved_read` brings to a job of another size. Ids now count from a number that is drawn for
each run. They used to depend on the job's name and secret alone, which a restarted job with `--etcd` keeps.

**Test.** `faults.Mutexes.OneThatWasLockedInAnotherJobIsTakenOver`.

**Cost.** The word has a new format; the old one is still taken over. The tag has 24 bits, so one restore in 16 million behaves as before.
A rank that held the mutex at the save does not hold it in the restored segment.

**Attack.** A reviewer who did not write it read how a word is told from a copy, and ran the same job twice through etcd, with one name and
secret. That is now `Machines.GiveSegmentsNewIdsInAJobOfTheSameNameAndSecret`, which fails if ids count from the job's fingerprint.
