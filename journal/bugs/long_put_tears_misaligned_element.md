# Bound: a long put can tear a misaligned element

**How it showed.** A tester who attacked [the misaligned accumulates](armci_misaligned_accumulate_undoes_put.md) found it. One rank put
320,000 bytes of doubles at offset 4, while another added 1 to the double at offset 262,140. It was left as 2.0000000000000018 after a
put of 1. Global Arrays aligns its elements, so it takes a program on ARMCI itself.

**Cause.** A row of more than 256 KiB is cut at aligned offsets, and each piece is stored by itself. Another write can come between the
halves of an element that lies across a cut.

**Fix.** None yet. A put has no type, so it cannot know where elements begin. We tried two other cuts, as wrappers around `ARMCI_Put`.
Each kept that double whole, but tore an aligned one, which [the model](../../docs/model.md#order) promises to keep whole:

| Way | Puts that left an aligned double torn |
|---|---|
| Cut at even steps from the row's start | 20,491 of 284,076 |
| The same, and let pieces overlap by 16 bytes | 25,705 of 350,339 |

What is left is for the target to keep the stripes at a cut until the next piece comes. That changes the protocol, and a writer that
stalls there would hold up the others. It was not built.

**Test.** The script shows it.

**How it ended.** The argument above was read again, and holds. The case is [not promised](../../docs/not-promised.md). The script that was
expected to fail has gone, and [`bounds.long_put_keeps_aligned_elements`](../../tests/bounds/long_put_keeps_aligned_elements.sh) asserts what is documented.

**A second look,** by a tester who wrote neither. The script can see a tear: moved by 4 bytes onto the cut, its double was torn by 6,241 of 479,153
puts. It tries no long get. But the argument shows only that no other *cut* helps. Holding the stripes at a cut until the next piece has come is a
fix, and so is gathering a row at its target before storing it. The first lets a stalled writer hold up others, and the second takes memory as long as
the row. So this bound is a choice, and no proof.
