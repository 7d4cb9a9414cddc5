# A test's cut let one connection through

**How it showed.** `lifetimes.last_holders.cut` found a node expelled in two of six runs in CI, and in one of 150 outside it.

**A wrong guess.** We took it for a holder that returns more than `FERRY_EXPEL` after the other, and spared that one for four leases (`394d4d80`). The test failed again, after just the same time, so that change is out.

**Cause.** The test's. Its machines share one address, and its firewall passed all packets of the port by which machine 0's agent reaches its launcher. But the kernel also gives that port to calls
to other destinations, and a cut makes the agents call some thousand times. Once such a call had got through, node 0 heard one holder, and rightly expelled the other.

With only 3,000 ports to choose from, 4 runs of 30 failed, at `ecee67b3` too. Each of the eight had such a connection to the node that stayed.

**Fix.** The firewall passes only the pairs of ports of machine 0's own connections. The times, the limits and the assertion are as they were.
With those 3,000 ports, 70 runs of `cut` and 10 of `power` then passed, on a build that still had the wrong guess. Somebody else has read the change.
