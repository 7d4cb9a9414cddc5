# A machine with a wrong MTU expelled healthy nodes

**How it showed.** One of three machines of eight nodes stopped receiving large packets. Its nodes expelled healthy ones, and data
was lost.

**Cause.** A node blames itself if most of its paths are blocked, and those within its machine counted.

**Fix.** `PathMonitor` and `Hearing` count witnesses, which are the other machines.

**Test.** The simulator's `WholeMachines.OneThatLosesLargePacketsTakesTheBlame`.

**Cost.** None known.

**Attack.** A reviewer who did not write it ran the case again, and 4,000 seeds of the simulator in which a whole machine had
stuck lanes, no descriptors, damaged or lost large packets, or a cut in one direction. With three machines or more, only the sick
one lost ranks, and no data was lost.
