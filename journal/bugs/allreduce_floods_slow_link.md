# An allreduce flooded a slow link

**How it showed.** With no fault, on nine machines with links of 100 Mbit/s, each 256 KiB of an allreduce took several times as long as the
last, and the agents' memory grew without bound. An allreduce of 3 MiB never ended.

**Cause.** A node sent its whole `Arrive` again every eighth of a lease, whether or not the last had left. Each stale one, and each `Query`,
was answered with the whole `Outcome`. The next round waited behind all that, and added more meanwhile.

**Fix.** Only queries are repeated by the clock. Every message has a serial number, and names the last that its sender has heard. An `Arrive`
or an `Outcome` is sent again only to a node that has heard it or a later message, and still lacks it.

**Test.** `Overload.ACollectiveOnSlowLinksSendsItsValuesOnce` in `sim.scenarios`. The first case now takes 4.8 s.

**Cost.** The protocol has changed. A lost message is made good after about a quarter of a lease, where it was an eighth. The lanes still
probe a path once in a lease while large messages use it, which at 20 Mbit/s triples the bytes.

**Attack.** A reviewer who did not write it ran two allreduces of 1 MB on ten machines at 20 Mbit/s, with four rounds of resets at the root, and they ended with the
right values. Reading found no loss of an `Arrive`, an `Outcome` or a query that would leave a round waiting. The test still fails on the old code.
