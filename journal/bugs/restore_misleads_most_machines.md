# A restored store misled most of a job's machines

**Found by** an independent test of [the answers that a launcher needs after an absence](restored_etcd_revives_expelled_machine.md).

**How it showed.** Three machines of five slept, and the other two changed a word. Those two fell silent, the store was restored, and the three read the old value.

**Cause.** A majority proves nothing here, since a write needs two machines and not most of them.

**Fix.** The quorum that reads must meet every quorum that writes. After a long absence, a launcher goes on only if the silent are one machine or one zone, which cannot have held both copies,
or if some launcher answers that has had the store lately. Each note says whether its sender has. Deputies follow the same rule.

**What remains, and why.** If only one machine is silent, it may have gone on alone, and its fences gave `FERRY_ERR_UNPROTECTED`. To the others that looks just like its crash in an outage, which a job must outlive.
After less than half of `FERRY_EXPEL`, half of the machines still suffice. The stricter rule would be right there too, but the loss of a rack with etcd's leader would then need the operator.

**Test.** `stories.restore_misleads_most_machines`.
Four tries to show the short absence, on four to eight machines, failed: nodes that miss half of their partners began no failover. That is no proof. [It has been shown since](restored_store_misleads_half_of_job.md).

**Cost.** If machines of two zones, or two without zones, die while the whole job is suspended or without its store for half of `FERRY_EXPEL`, it waits for `ferry drain --gone`.

**Attack.** An independent test tried the short absence with three of five and two of four machines paused. In neither was the write confirmed before `FERRY_EXPEL`. In the first, the sleepers then waited, and read the new value.
