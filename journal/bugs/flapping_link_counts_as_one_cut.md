# Open: a link that is up only for moments counts as cut throughout

**How it showed.** One machine's link was down for 2.5 to 3 s and up for 0.2 to 0.7 s, again and again. It was expelled after `FERRY_EXPEL`,
though no cut was that long. Its ranks were reported, and no mirrored memory was lost. With other periods, or 2 s up, it stayed.

**Cause.** By reading: a silent node is pinged only over a connection, and the kernel repeats a dial's first packet once a second. A dial is given
up after a lease and a half, so a period of about 3.2 s can miss every one.

**What was tried.** No change has been tried. A quicker redial would keep a full link from ever connecting. Datagrams alone must not keep a node
in the job. What is left is to go on sending datagrams to a silent node, and to dial anew as soon as one arrives after a gap. That would shorten the
moment that a link needs to a few round trips, and nothing can do better.

**Test.** `tests/open/flapping_link_counts_as_one_cut.sh`.
