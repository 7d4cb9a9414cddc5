# A fence gave OK while one more crash would end the job's etcd

**Found by** an independent reading of what was not promised, which then showed it on three machines.

**How it showed.** The folder became read-only, and one of three members lost power. A fence gave `FERRY_OK`. A second machine lost power, and the third never served the data again.

**Cause.** When the log could not move, the members vouched for it all the same, to let the repairs end.

**Fix.** Their word now says which it is. "Exposed" is part of the view, and precedes the end of the repair in the log, so every fence after that gives `FERRY_ERR_UNPROTECTED`. A member says so without a failover too, as when
only another member's process has ended. The members keep trying the folder, and make it anew if it has been removed. The move of the log ends the exposure, and so does the return of enough members. A move into one launcher's memory, which a job
makes only if its folder allows no hard links, is exposed for good.

| Not done | Why |
|---|---|
| Keep the repairs waiting | The crash of a machine that serves the folder would then stop the job, which is what its etcd is there to prevent |
| Warn with `FERRY_KEEPERS=one` too | There the user has asked for a job that needs machine 0, and every fence would warn from the start |

**Test.** `stories.fence_vouches_while_etcd_has_bare_majority`.

**Cost.** A program may get that warning while all its memory has two copies. Without a failover, it comes only once the member has been missed for 4 s and the folder has been tried.

**Attack.** An independent test cut one member off in one direction for 16 s, with the folder read-only. Fences warned, and gave `FERRY_OK` again when the cut healed.
