# Open: a new agent's rank waits for a watch on another agent

**Found by** `faults.Parking.IsDeliveredByANewcomerBeforeItParksItself`, which failed once in a full run, and 3 times in 779 more, sixteen at once. A rank of a restarted node was admitted, and stayed in `ferry_init`.

**What is known.** Its seat was taken. But `Agent::let_ranks_in` waits until the agent has dialled an exit watch to each partner that is not silent, and it had not done so to node 0.
That dial begins only at a pong from a node that counts as connected. The release has the same code.

**What is not.** We infer that the first pong came too early, and that the next ping would have mended it. That is a quarter of a lease later, and the test's lease is ten minutes. We did not wait to see it.

**An attempt.** In `733666ec` a restarted agent dials those watches itself. The wait then never showed in 2,783 runs, sixty at once, where about ten were due. But three of them failed in another way, and their output was not kept.
It was taken back until those are explained and somebody else has read it. A dial that fails there also puts off the next for `FERRY_EXPEL`.
