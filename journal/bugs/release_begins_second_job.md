# Machines with the last release began a second job

**Found by** the author of [the fix for two versions](versions_see_each_others_jobs.md), which left it.

**How it showed.** A job of this version ran on one machine, behind a firewall. A machine with `9c759a98` came to the same folder or etcd, and began another job of that name after `FERRY_EXPEL`.

**Cause.** If the release reaches no beacon, it puts up a badge named `question`, and takes the job for dead unless a launcher removes that.
[This version judges otherwise](../who-belongs.md), and had dropped the answer together with the question.

**Fix.** A launcher that is in a job removes that badge when it tends its own. The release then waits "for a way to the machines of job job, which runs". `launcher/beacon.h` lists the question among the things that never change.

**Test.** `stories.versions_see_each_others_jobs` asks as the release does, since CI has no earlier release. It was also played with the release itself: in a folder with calls dropped, and in etcd with calls refused.
Both began a second job without the fix, and neither with it.

**Cost.** One more read of the folder or etcd a second, for each launcher of a job that may grow. A question that comes as the job ends stays until the next job of that name.

**What remains.** The release still begins a second job if all launchers are also suspended or cut off from the store. It does that beside its own jobs too, and no later version can change it.

**Attack.** An independent test put the release itself behind dropped calls for over four times `FERRY_EXPEL`: in a folder, in a folder that was emptied meanwhile, and in etcd. It began no second job. Once the running job was killed, it began its own within 9 s.
