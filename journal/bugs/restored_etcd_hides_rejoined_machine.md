# A restored etcd hid a machine that had rejoined

**Found by** an independent test of the operator's tools.

**How it showed.** After a restore, `ferry status --etcd` called a healthy machine unseen, and `ferry drain` was refused.

**Cause.** The backup had the address of that machine's earlier launcher, and only missing keys were put back.

**Fix.** The launcher that the log names for a machine also replaces an address that differs. If every launcher did, one that had been replaced would hide its successor.
The keys are now read first. By reading, the old write would also have kept a client that had lost its connection from ever using [a full etcd](full_etcd_expels_healthy_nodes.md) again.

**Test.** `stories.restored_etcd_hides_rejoined_machine`. **Cost.** None.
