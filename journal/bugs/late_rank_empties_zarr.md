# A rank that woke late emptied a Zarr export

**How it showed.** In `to_zarr(a, path, overwrite=True)` the first rank's node was paused until it was expelled. The others wrote the chunks, it woke, and
the call returned without an error. The array held only zeros.

**Cause.** The option went to `zarr.create`, which the rank had been about to call. That removed whatever was in the draft.

**Fix.** The option is not passed on. It had no other effect, since the draft is new and a path that exists is refused.

**Test.** `test_zarr_is_safe_from_a_rank_that_wakes_late` in `Bindings.PythonSaves`. The first case was run again by hand.

**Cost.** None.

**Attack.** A reviewer who did not write it ran exports with six sets of Zarr 2's options, and `overwrite=True` on a path that exists, which is
refused. The other steps at which a rank may wake were only read. No fault was found.
