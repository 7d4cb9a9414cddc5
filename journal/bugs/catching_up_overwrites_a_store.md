# A block's catching up overwrote another thread's stores

**How it showed.** One thread stored in a Python write block while another read flags, and a second rank kept putting to the same elements.
The puts were all fenced before the block ended, so the stores should have won. In five such blocks of 400,000 elements, 722,535 were lost.

**Cause.** [Catching up](python_block_misses_write_behind_flag.md) first looked for stores in 4 MiB of the copy, and then wrote the other
rank's values into every element without one. A store that came in between was overwritten.

**Fix.** An element is replaced only if it still has its old value, by a compare-and-swap. One of another size than 1, 2, 4 or 8 bytes is
compared and then copied, which leaves a gap of a few instructions. That gap matters only where two ranks write one element in no order.

**Test.** `AnOwnCopyKeepsAStoreToTheVeryElementThatIsCatchingUp`, in `behaviour`.

**Cost.** An atomic instruction for each element that another rank has changed. Speed was not measured.

**Attack.** A reviewer who did not write it only read it, for stores of the old value and of the new one, and found nothing.
