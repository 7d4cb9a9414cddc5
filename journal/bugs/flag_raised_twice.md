# A flag that had been cleared was raised again

**How it showed.** Two ranks passed numbers back and forth with `ARMCI_Put_flag`, without any fault. A receiver saw its flag,
cleared it, found it raised again, and took the old number for the next. Global Arrays' ghost updates use flags in this way.

**Cause.** Puts were applied with `memmove`, and fills with `memset`. Both store some bytes twice: the first and the last vector
of a row overlap the others, and for 4 or 8 bytes they are the same. A packed put from an odd offset also stored an element in two
halves.

**Fix.** Every put and fill into exposed memory goes through `memory/ops/store_once.h`, which covers the row with aligned stores
in ascending order. So do packed puts, and the bytes that a lane keeps for a stalled rank. Accumulates and atomics stored each
element once already.

**Test.** `Stores.*` in `tests/packing/stores_test.cpp` steps through a write one instruction at a time, and clears whatever has
appeared.

**Cost.** Long puts and fills use stores of 16 bytes, and a packed put is copied once more, within the cache.
The copy alone, against `memmove` on a busy x86-64 machine: 5.3 ns for 2.8 at 8 bytes, 71 ns for 45 at 4 KiB, the same at 256 KiB,
and 15% more at 64 MiB.

**Attack.** A reviewer who did not write it raised flags with strided and vector puts, fills, puts from an odd offset and
accumulates, within a node and between two, for some ten million rounds. No flag came back. They read that a stalled rank's shadow
is stored over that rank's own stores, but only in mirrored memory, which has no lasting pointer.
