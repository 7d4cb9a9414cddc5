# Pages of 64 KiB aborted the agent

**How it showed.** With a preloaded library that gives `madvise` such a kernel's rules, freeing a small segment aborted the agent. It could also have zeroed a neighbour.

**Cause.** Pages of 4 KiB and huge ones of 2 MiB are built into the heap, the bounce buffers and lending.

**Fix.** The agent refuses to start there, and says why. We have no such machine to test a port on.

**Test.** `AJob.IsRefusedWherePagesAreLarger`, in `limits`.
