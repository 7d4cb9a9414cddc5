# A full etcd expelled healthy nodes

**How it showed.** etcd ran out of quota for 50 s, and a rank died meanwhile. When it had room again, healthy nodes were expelled.

**Cause.** A full etcd refuses writes and answers reads. A machine with something to append never got past that write, so it
seemed to have lost the store alone.

**Fix.** `EtcdLog` goes on reading while it tries a refused batch again. It warns after 5 s.

**Test.** `store.AFullEtcd.StillConfirmsToAClientWhoseEventsItRefuses`.

**Cost.** None known.

**Attack.** A reviewer who did not write it ran the case again, and the test on two cores. By reading, an expulsion that is
proposed while etcd is full lands late, but is then void if it would take a last copy.

## It came back

**Found by** a rerun of the scripts of all earlier bugs: none of 6 runs showed it at `6bee394d`, and all 7 at `9c759a98`.

**Cause.** `8056d8e5` brought it back: the script fails there, and passes at its parent. We had first suspected `7fcc3bdd`, which brought the canvass, but that passes. The client took "space exceeded" for a failure
of the member, and dropped its watch. A lost watch starts a canvass, and since that commit a canvass lasts a quarter of a lease. As soon as it was over, the batch was sent again, ahead of the answers that were waiting. So nothing was ever confirmed.
The test of the store had no canvass, and kept passing.

**Fix.** A full etcd has answered, so the client keeps its member and its watch. And after a write that fails in any other way, as at a proxy or for want of a permission, the next is sent only once a read has been answered.
A longer pause between writes would have hidden it only until a canvass took longer still.

**Test.** `stories.full_etcd_expels_healthy_nodes`, on real launchers. **Cost.** A failed write is repeated up to a quarter of a lease later.
