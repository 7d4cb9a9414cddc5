# Open: a Python block's store is sent though the rank's put has replaced it

**How it showed.** In an attack on [python_store_undoes_atomics](python_store_undoes_atomics.md), without any fault. Under `access(write=True)`
a rank stored 99 into a counter, and then assigned 100 to it through the segment. It took turns with another rank at `fetch_add`. Both drew 100,
and one addition was lost.

**Cause.** The element still counts as stored after the put. So the copy's value is sent ahead of the rank's next atomic, and undoes the other
rank's. It needs two ranks to write one element during one block.

**Fix.** None yet. An element should stop counting as stored once a put of the rank has covered it whole.

**Test.** [`open.python_store_outlives_own_put`](../../tests/open/python_store_outlives_own_put.sh), which is expected to fail.
