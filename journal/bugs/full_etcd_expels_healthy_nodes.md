# A full etcd expelled healthy nodes

**How it showed.** etcd ran out of quota for 50 s, and a rank died meanwhile. When it had room again, healthy nodes were expelled.

**Cause.** A full etcd refuses writes and answers reads. A machine with something to append never got past that write, so it
seemed to have lost the store alone.

**Fix.** `EtcdLog` goes on reading while it tries a refused batch again. It warns after 5 s.

**Test.** `store.AFullEtcd.StillConfirmsToAClientWhoseEventsItRefuses`.

**Cost.** None known.

**Attack.** A reviewer who did not write it ran the case again, and the test on two cores. By reading, an expulsion that is
proposed while etcd is full lands late, but is then void if it would take a last copy.
