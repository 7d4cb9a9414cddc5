# Ctrl-C at the end of `a += b` left the ranks with different arrays

**How it showed.** A signal's handler raised on one rank as the update's last round returned, which is where Python runs it. That rank kept the old memory, and the others took the new. From then on its reads gave old values, and nobody saw its writes.

**Cause.** [Changing memory](../python-speed.md) was a local step after the last round. A copy had been complete by then.

**Fix.** `share_out` takes that step as `then`, and calls it after an exception too, if the round has ended well. To know that, it adds up the round's words in place, and one of them counts the ranks that entered.

| Option | Why it lost |
|---|---|
| Block signals for the round | Another thread can take them, and a wait for a silent node could not be interrupted |
| Change memory first, and back after an error | The same gap, after the first round |
| Mark the array as unusable | A program that saves on Ctrl-C would lose it |

**What is left.** A second interruption within the same few lines.

**Test.** `Bindings.PythonLoops`: `test_an_interrupted_update_leaves_all_ranks_one_array` raises at each line in turn.
