# After /dev/shm was emptied, members of etcd could not be called again

**How it showed.** In a review of [the move out of an emptied /dev/shm](emptied_dev_shm_ends_job.md). Three of four machines had their files removed, and the
fourth crashed at that moment. Two members of three still ran, but the log never moved, and the job ended. So it did in four runs of four.

**Cause.** A member listens on a socket in that folder, and its launcher called it by name. So only connections that were already open worked. A client
drops its connection when a request fails, as requests do during an election.

**Fix.** The launcher keeps a descriptor of the socket's file from the first call on, and uses that if the name fails. The same job went on in four runs of four.
Members still cannot open new connections to each other then, since etcd reads its key anew for each.

**Test.** `launcher.StandIn.ADoorStillLeadsToAMemberWhoseSocketHasBeenRemoved`.

**Cost.** Two descriptors.

**Attack.** A reviewer who did not write it emptied all of three, four and five machines while one with a member, or a spare, crashed. In five runs of six, one or two members
had started four seconds late. A late member may get no client's call before the removal, and then none can reach it. But the members that had started the job
could be reached, so the log moved and the job went on each time.
