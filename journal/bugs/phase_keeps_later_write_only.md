# Open: phase keeps later write only

**How it showed.** K26. In a phase a rank adds twice to one target, and its node crashes before a flush. The second accumulate counts, and
the first does not.

**Cause.** an accumulate to a hot block goes to the node's partial sums, and overtakes those on their way to the target.

**Fix.** None yet. The script says what is known.

**Test.** [`open.phase_keeps_later_write_only`](../../tests/open/phase_keeps_later_write_only.sh), which is expected to fail.
