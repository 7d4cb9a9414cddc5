# A sealed get waited for a failover after an outage

**How it showed.** Soon after an outage of the network, one holder of sealed memory is paused. A get waits for the failover, instead of
asking the other holder.

**Cause.** The gets that had sat out the outage went into the mean answer times. So the other holder looked as slow as the outage had been long,
and was not worth asking.

**Fix.** Answers that have sat out one silence are left out of the means. A second silence in a row counts, since the link is then slow. And
whatever the means say, a get asks the other holder once the first has been silent for a quarter of a lease, unless that one is silent too.

**Test.** `SealedGet.IsAsPromptAfterAnOutageAsBefore`, in the simulator.

**Cost.** On a link that takes a quarter of a lease for one answer, some gets travel twice. Speed was not measured.

**Attack.** A reviewer who did not write it only read the change, and found no fault.
