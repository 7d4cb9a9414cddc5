# A group that lay in lost memory took one rank out of a Python `alloc` alone

**How it showed.** We found it while we mended what a reviewer had found in
[lost_argument_leaves_ranks_behind](lost_argument_leaves_ranks_behind.md). Rank 0 passed a view of lost
memory as `group=`, caught `Lost`, and went on to its next `alloc` in that group. Rank 1 took that for its first, with no error. So a put
into what rank 0 called the second segment landed in rank 1's first.

**Cause.** For other lost arguments the rank enters a call that is refused on all who take part. Here it could not read who they were.

**Fix.** `alloc` never reads the group from ferry's memory. A remote view, a global array or the array of an open block gives `TypeError`,
as the group or as one of its members, whether it is lost or not. So such a program stops in its first run, and no failure changes what the call does.

**Test.** `Bindings.PythonLossInAnArgument`.

**Cost.** A program that passed such a group must read it first. If that read raises, the program knows that it has not made the call.

**Attack.** A tester of the bindings found that a masked array over an open block was not refused. It now is, and the test has that case.

**Attack.** A tester who did not write it passed 27 forms of group. Views, global arrays and open blocks were refused, also as members, and lists, copies
and ended blocks were taken. A masked array over an open block got past the check as first made, and showed the bug again. The test fails without the
fix, and passed five times on two cores.

**Attack.** A tester who did not write it then tried the check for masked arrays. Slices, views and members of them were refused. The
forms that are still taken, such as copies, masks and plain views, raised nothing once the block was lost. The new case fails without
that check.
