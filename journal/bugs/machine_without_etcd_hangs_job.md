# A machine that had lost its way to etcd hung the job

**How it showed.** One of two machines, with two nodes each, could not reach the etcd of `--etcd` any more. It was never expelled, and the next
barrier after a death hung on every rank.

**Cause.** The monitor of the store counted nodes, and took two partners of three for a store that was down.

**Fix.** None of its own. The case has passed since a machine counts once ([no_failover_for_a_machine](no_failover_for_a_machine.md)).

**Test.** `lifetimes.lost_etcd`, and the simulator's `WholeMachines.OneOfTwoThatHasLostTheStoreIsExpelledInTheEnd`.

**Cost.** None beyond that fix.

**Attack.** A reviewer who did not write it took etcd from machine 0 instead, sent resets with three nodes on each machine, killed a rank of the machine
without etcd, and killed none. Each time the other machine expelled it, read every word, and exited with 0. A way that came back after 7 s cost no
further rank. The launcher without etcd cannot tell that from an etcd that is down, so it says that it waits, and stays until it is ended.
