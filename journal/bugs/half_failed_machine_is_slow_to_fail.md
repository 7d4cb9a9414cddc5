# Open: a half-failed machine is slow to fail

**How it showed.** In the check, `known --only 5`, now and then. A machine of four nodes lost its large packets. One flush took 9.3 s with a
timeout of 6 s. One node's mirrored memory could not be read for 16.5 s, where 13 leases of 1 s are promised. Nothing was lost.

**Cause.** Not found. [Three causes of late calls](half_failed_node_outwaits_timeout.md) have been mended, and this was seen after them.

**Fix.** None yet.

**Test.** [`open.half_failed_machine_is_slow_to_fail`](../../tests/open/half_failed_machine_is_slow_to_fail.sh) runs that job, and is expected to fail.
