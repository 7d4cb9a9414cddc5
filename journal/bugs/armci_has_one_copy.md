# Open: armci has one copy

**How it showed.** K44. Under libarmci the agent of node 1 crashes after a fence, and its data is lost with the job.

**Cause.** armci/memory.cpp allocates unmirrored memory, because Global Arrays stores through plain pointers.

**Fix.** None yet. The script says what is known.

**Test.** [`open.armci_has_one_copy`](../../tests/open/armci_has_one_copy.sh), which is expected to fail.
