# An open read access turned to zeros after a pause

**How it showed.** Two threads read from one address, one a word and one 8 MiB. The first ended its access, the node was paused,
and the long access then showed zeros from 2 MiB on.

**Cause.** Both had the same pointer, and the end let go of the long hold. The rest of the old copy was freed under the reader.

**Fix.** An access gets a private copy if its pointer is in use for another range. See
[two_accesses_one_pointer](two_accesses_one_pointer.md).

**Test.** `Pause.AccessesOnAnOldCopyKeepTheirBytesAndShowTheRanksOwnWrites`.

**Cost.** That copy. Not measured.

**Attack.** A reviewer who did not write it reran the reproducer and the test, and read how pointers are told apart. Nothing came of it.
