# A phase kept a later write without an earlier one

**How it showed.** K26. In a phase a rank added twice to one target, and its node crashed before a flush. The second accumulate counted, and
the first did not. The other way round, a put to another segment could overtake an accumulate that was on its way to a partial sum.

**Cause.** The agent keeps order within a shard, and a partial sum lies in another shard than its target.

**Fix.** A write waits for the rank's earlier writes that went to the same target by another shard. It did so already for a target's mirrored
and unmirrored memory (`PieceWriter::wait_for_other_shards`).

**Test.** `Phase.NoWriteOvertakesOneThatWentTheOtherWay`.

**Cost.** A round trip whenever consecutive pieces for one target go different ways. An accumulate into a partial sum may now time out
behind one that waits for a paused target. Not measured.

**Attack.** A reviewer who did not write it read the other routes of a write, deferred pieces and the direct one included, and found none
that overtakes.
