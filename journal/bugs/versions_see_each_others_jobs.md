# Two versions did not see each other's jobs

**Found by** an independent test of upgrades.

**How it showed.** Machines with the release began a second job beside one of this version, and saved to its folder. The other way round, a machine called a healthy job silent, and advised removing its badges.

**Cause.** [Who belongs to a job](../who-belongs.md) gave the beacon new words. A launcher compares versions only once it has seen that a job runs, and took unknown words for a stranger's.

**Fix.** A beacon again begins with the first word of its badge, and `+` or `-`. `launcher/beacon.h` lists what never changes. A launcher that names no run counts for the last that has begun.
Comparing versions first lost: a killed job of another version would bar the name, and the release cannot be changed anyway.

**What remained.** The release still judges by silence. [Its question in the store is now answered](release_begins_second_job.md).

**Test.** `stories.versions_see_each_others_jobs`. It spells the words out in both directions, since CI has no earlier release. Both directions were also played with the release itself.
