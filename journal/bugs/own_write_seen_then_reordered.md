# A rank read its own write, and a failover then reordered it (K17)

**How it showed.** Two ranks each added 1 to a word and got it, while the agent of the word's node was paused. Both read 1.

**Cause.** On the primary's node a rank could read its own write from shared memory before the mirror had it. The mirror took over
without that write, and applied it again after the other rank's.

**Fix.** The exception is gone, and with it the record of who wrote a stripe. Such a get goes through the agent, which answers
once the write is durable. A direct access that begins then works on a copy.

**Test.** `Regression.ARankDoesNotReadItsOwnWriteBeforeTheMirrorHasIt` in the simulator. Its model, its mixed load and the history
check all excused this, and no longer do.

**Cost.** A get of mirrored memory on the rank's own node, just after its own write to the same 64 KiB, takes a round trip to the
mirror. It waits if the agent or the mirror is paused. Not measured.

**Attack.** A reviewer who did not write it ran the reproducer, and read the other ways to see one's own write: atomics, accesses
in place and the rank's own socket. Each waits for the mirror. The changed checks only demand more. Nothing broke.
