# Locking memory in a phase filled in its partial sums

**How it showed.** K49. A rank called `mlockall` after a phase had begun. That filled in the phase's partial sums, which are sparse, and took
memory that nothing used.

**Cause.** The rank had mapped its node's partial sums whole.

**Fix.** It maps only the chunks of 2 MiB that it uses (`Window::borrow_in_pieces`).

**Test.** `Mlockall.InAPhaseFillsInNoPartialSums`.

**Cost.** Each use of a partial sum takes the window's mutex. Not measured.
