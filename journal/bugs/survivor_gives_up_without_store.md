# The survivor of two nodes gave up while the store was away

**How it showed.** One of two nodes crashed while the store was away for 35 s. The other ended itself with all data.

**Cause.** A node that heard neither its partner nor the store for `FERRY_EXPEL` took its own expulsion for granted.

**Fix.** Only the log expels.

**Test.** The simulator's `Expelling.TheSurvivorOfTwoWaitsForTheStore`.

**Cost.** As in [the outage of the network](network_outage_ends_the_job.md).

**Attack.** A reviewer who did not write it ran the case again, and simulated a crash before and during the loss of the store, in
many shapes of job. No data was lost for lack of the store.
