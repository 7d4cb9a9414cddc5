# The copies of many write accesses took nearly all room

**Found by** an independent test of [those copies](atomic_keeps_dead_ranks_store.md). `9c759a98` makes none.

**How it showed.** A rank opened 25 tiles of 8 MiB, with 200 MiB to spare. Its copies took 176 MiB, which the program or a repair would then have lacked.

**Cause.** Each access asked only whether there was room for four of its own size.

**Fix.** It counts the rank's other open copies too.

**Test.** `stories.copies_of_accesses_leave_room`.

**Cost.** More of those accesses are in place, where a dead rank's stores can stay.
