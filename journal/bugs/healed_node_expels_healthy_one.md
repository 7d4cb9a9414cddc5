# A node that had just healed expelled a healthy one

**How it showed.** In the simulator, with `FERRY_EXPEL` of two leases, a node whose large packets had been lost expelled a healthy
one when its fault ended.

**Cause.** It waited for its recovery only on paths that counted as blocked. One whose pings were held up behind a large message
never did.

**Fix.** A node that has been suspect lately gives way to every silent node. So does a sick node that has gone on alone, which
used to be allowed to expel.

**Test.** The simulator's `Healed.ANodeWhosePingsWereHeldUpBlamesNobody`.

**Cost.** An expulsion can come four leases later.

**Attack.** A reviewer who did not write it simulated such faults of random lengths under a large collective, with `FERRY_EXPEL`
of three leases. None of 10,000 seeds failed. With the new wait taken out again, one of 3,000 did.
