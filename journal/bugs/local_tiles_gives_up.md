# A short pause ended a job in `local_tiles()`

**How it showed.** A node was silent for longer than `FERRY_TIMEOUT`, but far less than `FERRY_EXPEL`. Its rank got `Timeout` at the block's
end, or `Unreachable` at its start, and died. `fill_tiles()` waited out the same silence.

**Cause.** The block was a segment's `access()`, which raises both.

**Fix.** It begins again after `Unreachable`, [for up to `FERRY_GIVE_UP`](python_never_times_out.md). A put that timed out at the end is
accepted, and the barrier that follows confirms it.

**Test.** `test_a_block_of_tiles_waits`, in `Bindings.PythonSilence`.

**Cost.** None.

**Attack.** A reviewer who did not write it read it, and paused a node inside a block of tiles. Nothing broke. A silence at the block's
beginning was not tried.
