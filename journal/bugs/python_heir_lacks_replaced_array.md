# Open: a Python heir cannot read an array that was replaced

**Found by** an independent test of the operator's side, as what [another fix](heir_gets_other_arrays_values.md) left.

**How it shows.** A program names `density` at an entry point, and replaces it by `density + 1`. All ranks are killed. The heirs get `BoundsError` from the old array, and have no name for the new one.

**Cause.** An array that no rank refers to is freed when the next one is made.

**An attempt.** The last entry point's arrays counted as reachable, and were given up only when a new array found no room. The script passed, and so did a program that needed that room for an array.
But one that needed it for `ferry.alloc` got `NoMemory`, where it fits today: 16 MiB of array on two nodes with 40 MiB each. That call could try again too. A group's allocation and a repair cannot,
since only a collective of the whole job frees an array. So the old values, which the program has dropped, could keep fenced data from getting a second copy. It was not kept.

**What a program can do.** Keep a reference to the old array until the next entry point, or update the array in place.

**Test.** `open.python_heir_lacks_replaced_array`.
