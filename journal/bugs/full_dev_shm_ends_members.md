# With /dev/shm full, one crash ended the job

**How it showed.** Five machines ran the job's etcd, and something filled `/dev/shm` on each. Nothing happened until one lost power. Then
members ended with "no space left on device", and the job never went on.

**Cause.** etcd takes the room for its log at its start, but not that for its database. That grows with the events of a failover, on all members at once.

**Fix.** The launcher allocates 16 MiB for the database as soon as the job has started, without changing the file's size. After a start and a
crash, a job of ten nodes used 80 KiB of that.

**Test.** `launcher.Leaving.MembersKeepRoomForTheirDatabases` checks that the room is taken. The first case was run again by hand, with three, four and five
machines, and no member ended.

**Cost.** 16 MiB on each machine with a member.

**Attack.** A reviewer who did not write it read it, and ran its test on two cores and under both sanitizers. `ulimit -f` cannot refuse the room, since a member
needs 80 MiB of that anyway. A spare that was sent a snapshot [was left without the room](snapshot_takes_databases_room.md), which has been mended.

A second reviewer gave each of four, five and seven machines a `/dev/shm` of its own, and filled them. Then two crashed in turn,
or left together, or one crashed after a spare had stepped in. Nothing was lost, though a spare cannot start its member on a full machine. Without the fix
the jobs of five and seven ended. The test passes under AddressSanitizer.
