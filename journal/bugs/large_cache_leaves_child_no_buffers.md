# A large cache left a forked child without its buffers

A fork copies the blocks of `ferry_buffer_alloc` for the child, unless the machine has no room. The child then dies if it touches one.
Since the cache may take half of what is spare, a fork could find no room where there had been twice enough. This was never released.

It was found by listing every caller of `can_spare` and `spare_memory`: this was the one large claim that still took the cache for used memory.
With 280 MiB left beside a buffer of 200 MiB, and a cache that had taken 110 of them, the child died. The scene `large-cache` of `tests/limits/crowded.cpp` now forks so.

The fork now counts the cache as room. `make_room`, which shrinks it first, was not used: it may have to map a part of the cache under a lock, and a fork can come in a
signal handler. So the agent gives the memory back while the copy is made, as it does for any other program.
