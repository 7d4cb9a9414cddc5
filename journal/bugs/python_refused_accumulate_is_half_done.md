# A write to a global array was called refused when it was half done

**How it showed.** A tester of the clients found it. Under `ulimit -v` and `-f`, `a.accumulate(index, values)` raised `NoMemory`,
"nothing was done", when some tiles had been added to. A program that then asked for less added those twice.

**Cause.** Such a call is one write for each tile, and a later one's refusal was passed on as the whole call's. So it was with
`a[index] = values`, with a copy that NumPy could not make, and with one rank's share of `fill`, `fill_tiles`, `assign` and
`a += b`. The reduction that ends a collective's shares could be refused too, after all the work.

**Fix.** Only a call's first write may be refused. After that, `shortage.py` halves whatever lacks memory. What cannot be cut
waits for memory, and raises `GaveUp` after `FERRY_GIVE_UP`. That is a single element, the closing reduction, and any accumulate
in a pool, which recognises it by its shape.

**Test.** `Bindings.PythonArraysWithoutMemory`.

**Cost.** Some microseconds for each tile after the first. A task whose later tile lacks memory now waits, where it was handed back.

**Attack.** A tester who did not write it made about 280 random writes, fills, assignments and sums in place under real limits on
one rank. Each `NoMemory` had changed nothing, and each call that returned had done all. The old code failed the same check.
Only a `MemoryError` from the program's own function left a `fill_tiles` half done. In twelve more jobs, large accumulates under
those limits counted once, while one node was paused and another killed. Each of the five tests fails without the fix, and they
passed five times on two cores. They imitate the refusals, and none sets a real limit.
