# Fortran's threads got messages of each other's length

**Found by.** An independent test of the clients.

**How it showed.** Names were cut short, or had bytes from beyond their end.

**Cause.** gfortran keeps the length of a `character(:)` result in a static variable of the caller.

**Fix.** The module calls no such function itself any more.

**What lost.** Results of a fixed length would also protect threads that share one call in the program's own code, but would break programs
that are linked already.

**Cost.** None.

**Test.** `stories.fortran_names_in_threads`.

**Attack.** An independent test read the change and ran its story again, and found nothing.
