# An element was torn between two pieces

**How it showed.** One rank swapped an aligned 8-byte word between 0 and -1. Another got 256 KiB and a little more around it, from
offset 4, and saw half of each value.

**Cause.** A long row was cut every 256 KiB from its own start, and a fill every 4 MiB. Each piece is read or written at its own
moment.

**Fix.** Gets, puts and fills are cut at multiples of 16 in the segment, also where the long row is part of a strided or a vector
transfer. Accumulates keep their cuts, which lie between their own elements. A get or a put has no type, so a complex number that
is aligned only like its components can still be cut between those. `docs/model.md` says so.

**Test.** `Tearing.*` in `tests/behaviour/tearing.cpp`.

**Cost.** At most one more piece for a long row that begins at an odd offset. Not measured.

**Attack.** A reviewer who did not write it read every caller that cuts a transfer, and found no other cut inside an element. They
then raced gets from odd offsets with stores through a pointer, and [those tore](get_tears_stored_word.md).
