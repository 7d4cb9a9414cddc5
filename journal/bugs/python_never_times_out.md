# Python's global arrays and pools never timed out (K34)

**How it showed.** A read of a tile on a paused node neither raised nor said anything, however short the timeout.

**Cause.** Every call that timed out was repeated, without limit.

**Fix.** Each such loop says whom it waits for at every timeout, and raises `GaveUp` after `FERRY_GIVE_UP` (`patience.py`). Unless set, that
is 5 minutes, or four times `FERRY_EXPEL` if that is more, so no pause that the job would survive ends it. `GaveUp` is no `Timeout`, since a
write to several tiles may be done only in part.

While a pool is open, a segment's transfers, waits, flushes and fences wait in the same way. An exception there would only hand the task
to ranks that meet the same silence. [Locks](locks_never_give_up.md) came later.

**Test.** `test_a_read_says_that_it_waits_and_gives_up_in_the_end` and `test_a_task_waits`, in `Bindings.PythonSilence`.

**Cost.** A rank that is stopped in a write for more than `FERRY_GIVE_UP` now ends those that wait for it. Each transfer reads the clock.
Speed was not measured.

**Attack.** A reviewer who did not write it read every loop that repeats a call, in Python and Fortran. [Locks and Fortran's pools](locks_never_give_up.md)
still had no limit, which is mended. `GaveUp` inside a collective or at a block's end was only read: the rank must then exit, as the class says.
