# A refused epoll_ctl ended the agent

**How it showed.** Suspected from reading, and then shown with an `epoll_ctl` that fails as it does at
`fs.epoll.max_user_watches`.

**Cause.** `Poller::add` threw, for any new connection, and nothing caught that.

**Fix.** The poller keeps such a descriptor, and offers it again every 10 ms. Meanwhile the connection is silent, as in a cut.

**Test.** `limits.Poller.WatchesADescriptorOnceTheKernelHasRoom`.

**Cost.** None.

**Attack.** A reviewer who did not write it listed who adds and closes watched descriptors, and ran its test four times on
two busy cores. Nothing came of it.
