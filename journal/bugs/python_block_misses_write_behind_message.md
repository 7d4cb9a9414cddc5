# Open: a Python block misses a write that was ordered outside ferry

**How it showed.** What stays of [python_block_misses_write_behind_flag](python_block_misses_write_behind_flag.md). Rank 1 assigns 5 to an
element of rank 0's tile, fences, and says so by a file or a message of MPI's. Rank 0 stores 0, which its copy still has. The element
stays 5. So it does if rank 0 learns of the write from a get of more than 4 KiB.

**Cause.** Rank 0 makes no call in which its block could catch up. At the block's end its memory is, byte for byte, that of a rank which
has stored nothing. For that rank 5 is the right answer.

**Fix.** None. Catching up was carried as far as ferry's own flags. These other ways were thought through, and not built:

- **A block in place** [loses fenced sums in a pause](python_block_misses_a_store.md), with no element that two ranks write.
- **A block in place that puts back only what differs from its beginning** fails this very case. The element goes from 0 to 5 to 0, so the
  mirror keeps the 5. It also takes other ranks' writes for its own stores, and after a pause puts them over later ones.
- **Protecting the copy's pages** shows which page was stored to, but not which element, and only the first time.
- **A subclass of ndarray that notes its stores** sees none made through `np.asarray`, BLAS or compiled code.

**Test.** [`open.python_block_misses_write_behind_message`](../../tests/open/python_block_misses_write_behind_message.sh), which is expected to fail.
