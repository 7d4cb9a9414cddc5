# A Python sum into a newcomer's missing part vanished

**How it showed.** `energy = ferry.alloc(1)` is made while a rank is away. Its newcomer calls `energy[ferry.rank()].accumulate(x)`, which
returned, and added nothing anywhere. C gives `FERRY_ERR_BOUNDS`.

**Cause.** The part has size 0, so its view has the shape `(0,)`, and NumPy broadcasts a number to that.

**Fix.** Once a program has called `catch_up`, an empty part raises `BoundsError` for a put or an accumulate of any value. Reading it, filling
it and putting an empty array lose nothing, and work. Other programs keep NumPy's rule, since they may loop over the parts of failed ranks.

At first that refused parts that are empty on purpose too. So a segment of the whole job notes who was away, and entry points and `ferry.save`
carry the list. Groups have different lists, and an entry point's state must be the same on every rank. So every empty part of a group's
segment still refuses, as does one that `ferry.restore` has read, whose save has only bytes.

The same sum vanished in a block, as `mine += x`. So a block that may write is refused there too, and `in_place()` gives a read-only array.
An array that refuses only stores of some value would spare more programs, but NumPy has many ways to store.

**Test.** `Entry.PythonShares`.
