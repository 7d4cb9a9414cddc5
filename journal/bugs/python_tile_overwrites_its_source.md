# A global array that was assigned from its own tile got wrong values

**How it showed.** Inside `local_tiles()`, with tiles of four elements, `a[2:6] = tile` turned 0, 1, 2, 3, 4, 5 into 0, 1, 0, 1, 0, 1. NumPy gives
0, 1, 0, 1, 2, 3. `accumulate` and `assign` did the same. No fault was needed, and it was so at fb4f3ef too.

**Cause.** Such a call is one write for each tile. The first showed in the open block, which was still the source of the second.

**Fix.** A source that lies in an open block is copied first (`detached` in `block_array.py`).

**Test.** `test_a_tile_can_be_written_over_itself` in `Bindings.Python`. 1,200 random overlapping calls of nine kinds also agreed with NumPy.

**Cost.** One copy of such a source. Speed was not measured.

**Attack.** A reviewer who did not write it ran nine kinds of overlapping transfer on segments of up to 8 MB, and gave a tile to its own
array in seven guises. One was still wrong: an array made from the tile's pointer, as compiled code returns it. `detached` now compares
addresses, and `test_a_tile_can_be_written_over_itself_through_a_pointer` shows it.
A second reviewer tried seven more guises, among them buffers, DLPack and ctypes, in puts and accumulates. All were right.
