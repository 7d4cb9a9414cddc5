# A machine with a wrong MTU expelled healthy nodes

**How it showed.** One of three machines of eight nodes stopped receiving large packets. Its nodes expelled healthy ones, and data
was lost.

**Cause.** A node blames itself if most of its paths are blocked, and those within its machine counted.

**Fix.** `PathMonitor` and `Hearing` count witnesses, which are the other machines.

**Test.** The simulator's `WholeMachines.OneThatLosesLargePacketsTakesTheBlame`.

**Cost.** None known.
