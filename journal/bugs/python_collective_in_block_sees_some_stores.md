# A collective inside a write block saw only some of its stores

**Found by.** An independent test of the Python package.

**How it showed.** `a @ a` inside `a.local_tiles(write=True)` was right neither for the old values nor for the new. So were transposes,
copies with other tiles, sums with another array, and exports.

**Cause.** A block is a private copy, which only its own rank's gets see.

**Fix.** The ranks vote on whether a block writes. A collective that would read across ranks first has each rank put its own tiles into a
copy, and reads that. `einsum` stores into such an `out` by way of each tile's own rank. The library refuses a save, as before.

**What lost.** Refusing every collective would break `a.sum()` and `a *= 3`, which were right. Refusing only the others would let a crash
turn a right call into an error, since it changes who holds a result. Ending and reopening the block loses another thread's stores, and can
fail half way.

**Test.** `Bindings.PythonLending`.

**Cost.** Room for one more copy of the array, in such calls alone.

**Attack.** An independent test took a norm, a product with a local vector, a copy in other tiles, a sum over an axis and a broadcast
product inside a block, and contracted into an open array without axes. All were right.
