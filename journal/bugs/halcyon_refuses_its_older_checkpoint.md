# Halcyon refused its own checkpoint of format 1

**How it showed.** `halcyon --resume` said "that save is not Halcyon's" of a folder that `d9f0e9b` had written.

**Cause.** Format 1 has no state, so Halcyon kept its progress in a segment. The library opened that save, but Halcyon looked only at the state.

**Fix.** Without a state, the record is the first part of the save's one segment. Such a record names no failed ranks. So a job in which one had failed before it
got blocks is refused, as it was by `d9f0e9b`.

**Test.** `saves.HalcyonResumes.*`, on real checkpoints of both formats.

**Cost.** None.
