# Open: a misaligned accumulate of libarmci can undo a put

**How it showed.** A tester of the clients found it. One rank kept adding 1 to a double at offset 4. Another put a larger value
there, fenced, and got back one from before its put. Global Arrays aligns its elements, so it takes a program on ARMCI itself.

**Cause.** ferry refuses a misaligned accumulate. So libarmci gets the elements, adds, and puts them back, under a mutex that puts
do not take.

**Fix.** None yet. We weighed three, and built none:

| Way | Why not |
|---|---|
| Compare and swap the aligned words | Such a double lies in two. A put between the two swaps that leaves the second word as it was goes unseen, and the element is then half of each value. |
| Have puts take the mutex | A put has no type, so every put would have to, and would take four round trips. |
| Let the target add, under the locks that puts take | Agents reject such an action as malformed, so this changes the protocol. Long puts are also cut at aligned offsets, which may lie inside such an element. |

The last is the one to try.

**Test.** [The script](../../tests/open/armci_misaligned_accumulate_undoes_put.sh) shows it.
