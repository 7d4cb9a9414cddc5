# A resumed Halcyon stopped if a rank failed while it allocated

**How it showed.** K39. It said "start the job again".

**Cause.** Each saved block had to go back to the rank that had held it, and that rank had no room.

**Fix.** A resumed job spreads the saved number of blocks over the ranks that it has. If a rank fails meanwhile and the rest
have too little room, they allocate again.

**Test.** `HalcyonCheckpoint.ResumesThoughARankHadFailedBeforeItGotBlocks`, which used to demand the stop.

**Cost.** The survivors need room for the failed rank's share.

**Attack.** A reviewer who did not write it resumed one checkpoint again and again, with and without `--full-precision`, and
killed a rank or a node at each allocation, at a put, a barrier, the seal and a save. Every run verified. The replaced check
demanded the bug, and the new one demands the answer.
