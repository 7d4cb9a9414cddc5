# Open: mlockall fills partial sums

**How it showed.** K49. A rank calls mlockall after a phase has begun. That fills in the phase's partial sums, which are sparse, and takes
memory that nothing uses.

**Cause.** the rank has mapped its node's partial sums whole.

**Fix.** None yet. The script says what is known.

**Test.** [`open.mlockall_fills_partial_sums`](../../tests/open/mlockall_fills_partial_sums.sh), which is expected to fail.
