# Locking memory in a phase filled in its partial sums

**How it showed.** K49. A rank called `mlockall` after a phase had begun. That filled in the phase's partial sums, which are sparse, and took
memory that nothing used.

**Cause.** The rank had mapped its node's partial sums whole.

**Fix.** It maps only the chunks of 2 MiB that it uses (`Window::borrow_in_pieces`).

**Test.** `Mlockall.InAPhaseFillsInNoPartialSums`.

**Cost.** Each use of a partial sum takes the window's mutex. Not measured.

**Attack.** A reviewer who did not write it looked for a use that reaches beyond what is mapped, and found none: each lies within one block. A
program then ran phases of integer and exact sums on two and three nodes, with contiguous and vector accumulates within and across hot blocks, and
`mlockall` in the middle. It freed a segment in an open phase, and wrote all of the segments that it allocated next. All sums were right.
