# A slow link hid that it damaged every large message

**How it showed.** One machine of four had a link of 3 Mbit/s, which then damaged every large packet, in either direction. The others waited
37 to 43 s for its mirrored memory, where 13 leases of 1 s are promised. Before [the fix for full links](full_link_expels_healthy_nodes.md)
they had waited 9 to 13 s. Nothing was lost.

**Cause.** A message there takes over a lease to arrive and fail its checksum. So the bytes of each new connection counted as movement, twelve
connections in a row.

**Fix.** A full link damages nothing. So a trial counts no bytes for twelve leases after a message from that node has arrived damaged.
Whichever way the damage goes, one end sees it. In five such runs a whole round of writes, fence and get, with the repair, then took at most 12 to 17 s.

**Test.** The simulator's `Half.BytesThatArriveDamagedCountForNothing`.

**Cost.** On a link so full that no whole message passes in 7 leases, one damaged message can make memory move. Speed was not measured.

**Attack.** A reviewer who did not write it looked for damage on a sound link, and found none: not in the code that lends buffers, nor in real jobs
on full links of 20 and 3 Mbit/s. In the simulator, one damaged message on a link that passed no whole one blocked the path for five or six leases.
It then opened again, unless the twelve connections had been used up meanwhile. That is the cost above.
