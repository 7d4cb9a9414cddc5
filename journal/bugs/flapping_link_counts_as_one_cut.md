# A link that was up only for moments counted as cut throughout

**How it showed.** One machine's link was down for 2.5 to 3 s and up for 0.2 to 0.7 s, again and again. It was expelled after `FERRY_EXPEL`,
though no cut was that long. Its ranks were reported, and no mirrored memory was lost. With other periods, or 2 s up, it stayed.

**Cause.** A silent node is pinged only over a connection, and the kernel repeats a dial's first packet once a second. A dial is given
up after a lease and a half, so a period of about 3.2 s could miss every one.

**Fix.** While a conductor's call is unanswered, it makes a second one, a scout, and replaces that at its first tick after 100 ms. Whichever
is answered first becomes the connection. The first call is kept, since a quick redial alone would keep a full link from ever connecting.

**Test.** `UnansweredCall.GivesWayToALaterOneThatIsAnswered` in `links`, and `IsKeptWhileLaterOnesAreTried` as a guard. Four machines in
network namespaces also flapped for 50 s in five ways, idle and under fenced puts, with `FERRY_EXPEL=8s`. Before the fix, a machine was
expelled in each. With it, none was.

**What is left.** A moment that is shorter than the time between scouts [can still be missed](short_respite_joins_two_faults.md): 125 ms with the default lease, and a sixteenth of a
long one. Lanes and the log's clients send no scouts, so the ranks of such a machine may stand still until its link is mended.

**Cost.** One more descriptor, and up to ten small packets a second, for each node that does not answer a conductor's call. A machine that flaps for ever now
stays in the job, as it did at other periods. Speed was not measured.

**Attack.** A reviewer who did not write it cut jobs of 128 to 256 nodes in two for 16 s. Nobody was expelled, and a machine that stayed away was.
With 160 nodes, the scouts raised an agent's use of a core during the cut from 0.5% to 1.7%, and added up to 120 descriptors. The launcher's estimate
of descriptors [proved too small](wide_cut_uses_up_descriptors.md), since it had never counted a conductor's. The new tests passed 12 times under each
sanitizer, on two cores. A firewall that tracks connections was not tried.
