# A flood of strangers pushed out members' handshakes

**How it showed.** By a review of the ports. Each keeps only so many callers that have proved nothing, and dropped the oldest. That is the member with the longest round trip.
The agent's port also took up to 64 more before it counted, which is all the descriptors that an agent has to spare.

**Fix.** All four ports drop the oldest caller of the address that has the most (`net/sources.h`), and the agent's does so as it accepts.

**What lost.** A fixed cap for each address: a machine of many nodes makes hundreds of calls at the start. A least age before a caller is dropped: the flood then fills the kernel's queue.

**What stays.** A flood from the member's own address, or from as many addresses as the port keeps callers. Only a proof in the first packet would tell those apart. [`open.flood_from_own_address_displaces_member`](../../tests/open/flood_from_own_address_displaces_member.sh) shows the first, with a caller that stands in for a slow member.

**Test.** `stories.flood_displaces_only_itself`. It does not reach the port of ferry's own etcd.

**Cost.** A crowded port walks its callers, at most 4,096, for each that it drops.
