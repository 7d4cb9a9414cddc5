# Open: armci negative stride

**How it showed.** K52. libarmci ends the job at a strided get with a negative stride.

**Cause.** with_levels (armci/transfers.cpp) turns the stride into a size_t.

**Fix.** None yet. The script says what is known.

**Test.** [`open.armci_negative_stride`](../../tests/open/armci_negative_stride.sh), which is expected to fail.
