# A spare that was sent a snapshot had no room for its database

**How it showed.** In a review of [the room for etcd's database](full_dev_shm_ends_members.md). A job's etcd was set to take snapshots early, and given 6,500 writes.
Then a member left, and a spare stepped in. Its database had 396 KiB allocated, and not 16 MiB, so a full `/dev/shm` could have ended it.
By default that takes 100,000 writes in etcd 3.4.

**Cause.** The launcher allocated the room once. A member that is too far behind is sent a snapshot, which replaces the file.

**Fix.** The launcher allocates it once for each file that appears under that name. The same spare then had its 16 MiB.

**Test.** `launcher.Leaving.MembersKeepRoomForTheirDatabases`, which now also replaces a file.

**Cost.** One `stat` in each turn of a launcher that runs a member. A `/dev/shm` that is full when the snapshot comes is not covered.

**Attack.** A reviewer who did not write it crashed three of five machines in turn, after 6,500 writes with early snapshots, and let each rejoin. In two runs, all six
new members had their 16 MiB, their databases had the same hash as an old member's, and the job finished. The test passed 10 times on two cores under tsan.
