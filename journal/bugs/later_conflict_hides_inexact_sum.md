# A conflict after an exact sum hid that it had left its range

**How it showed.** By reading. With a quantum of 1, an element held 3·2⁵¹ + 1. A Python block stored 0 there, and its rank added 3·2⁵¹. Then another rank's write
gave a conflict, so the 0 was never put. The element held a rounded sum, and no fence raised `Inexact`.

**Cause.** The target lacks a block's stores, so its warning for a sum among them was dropped when it came. But only the block's end knows whose outcome stays.

**Fix.** Such warnings are counted. A block that has made such a sum, and does not put all its stores, waits for the rank's writes to that part. If the count has
grown since its beginning, the next fence or collective raises `Inexact`.

| Option | Verdict |
|---|---|
| Let the target's warning always count | A block that clears a large value and adds to it, with no conflict, would get a false warning. |
| Judge by what the block expects the target to hold | It misses another rank's sum that lands between the block's check and its own sum. |
| Put the stores before the sum, as for an atomic | Less code, but more of [a dead rank's stores would stay](atomic_keeps_dead_ranks_store.md). |
| A flag of the block in each write | Precise, but every write grows, and one that is late can outlive the block. |
| **One count for the rank** | Chosen. Only this one was built. |

**Test.** `test_a_sum_among_stores_that_are_not_put_is_judged_without_them` takes each path, with and without a conflict and a large term. The test after it takes tiles.
Both are in `Bindings.PythonBlocks`.

**Cost.** None without a conflict. With one, the warning can be needless: if the sum's own piece was put, or the warning was for another access that was open meanwhile.
