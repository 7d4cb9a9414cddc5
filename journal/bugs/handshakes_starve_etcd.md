# Strangers' handshakes starve etcd

**How it showed.** A stranger opened 1,000 calls to each port of two members of a job's own etcd, and then began a TLS handshake on all of them
at once, over and over. Every launcher said that no member of etcd answers, so failovers would have waited for as long as that went on.

**Cause.** EtcdDoor (store/etcd_door.cpp) has one thread for a port, which served calls in the order of their news. A member's heartbeat waited
behind all the handshakes: 3 to 4 s, since the stranger also chose a slow curve.

**Fix.** Handshakes wait in a queue of their own, and take eight steps between two looks at the other calls. The door offers only two quick curves.

**Test.** `StandIn.ACallerWithTheKeyDoesNotWaitForTheHandshakesOfStrangers`.

**Cost.** None measured. A new caller of the job still waits its turn among the strangers: about 0.5 s behind 1,000 of them.

**Attack.** A reviewer who did not write it read the queue for a call that ends while it waits, and for news that is lost between two steps, and found
neither. They ran its test, and no flood of their own.
