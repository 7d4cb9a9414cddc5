# A mended node was judged by an old reading, and by its references' full links

**How it showed.** With several jobs on two cores, `faults.shedding.slow_and_mended` failed now and then: the mended node was not back
after 22 s. Three such runs were traced.

**Cause.** There were two.

- In two runs, all three tests were fast enough, but `LinkGauge::lossy` was set, by a single reading. A full link drops packets, the next
  reading takes 200 packets to each of two peers, and none is taken within a lease of a test. So the flag outlasted all three tries.
- In the third, three of four tests gave under half the references' speed. The references filled their links at the same time, but
  among themselves, since nobody probes a node that has shed. Its probes got only a share of those links, mostly 140 to 200 Mbit/s of 240.

**Fix.** A node that has shed tests its link first, and asks its references afterwards. It then measures 219 Mbit/s (the median). Unless it shed for
losses, it takes three lossy readings in a row to keep it away, as it does to shed. They count however old they are.

**Test.** The simulator's `Shedding.OneOldReadingOfLossesDoesNotPutOffAReturn` and `Shedding.AShedNodeIsTestedWhileItsReferencesHaveRoom`
fail without the fix. The fault test is unchanged. With two jobs on two cores it then passed 84 of 84 runs, and the node was always back within 15 s.

With three or more jobs on two cores, the fault test also failed [in another way](old_traffic_clears_slow_node.md), which has since been mended.

**Cost.** An inquiry of a node that has shed takes most of a lease longer, and so does its return. They begin as often as before.

**Attack.** A reviewer who did not write it paused, cut off and reset the node, denied it descriptors and paused its references, at twelve
moments of an inquiry in the simulator. No inquiry hung: the mended node returned in all 144 runs, and a slow one in none of 24. Two weak spots
showed, both with the gauge set by hand. A restarted agent forgot that it had shed for losses, which [has been mended](restarted_agent_forgets_losses.md).
And three old readings in a row still keep a mended node away until it has sent enough for a new one.
