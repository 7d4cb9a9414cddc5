# Open: python block misses a store

**How it showed.** New since fb4f3ef, which was right while its accesses were in place. Under local_tiles(write=True), rank 1 assigns 5 to
an element of rank 0's tile. After a barrier rank 0 stores 0 there. After the block the element is 5: the later store is lost. With the
argument `sum`, rank 0 does `tile[0] += 1` instead, and the result is 1, not 6: rank 1's fenced write is lost.

**Cause.** a Python block is a copy from its beginning, and stores are found by comparing. Storing the value that it has leaves no trace.
Putting back the whole copy is worse (python_block_overwrites_others). It needs two ranks to write ONE element during one block.

**Fix.** None yet. The script says what is known.

**Test.** [`open.python_block_misses_a_store`](../../tests/open/python_block_misses_a_store.sh), which is expected to fail.
