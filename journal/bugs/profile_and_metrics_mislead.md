# Small faults of the profile, the status and the metrics

**Found by** an independent test of b208ffd2.

| How it showed | Cause | Fix | Test, in `inspect` |
|---|---|---|---|
| `FERRY_PROFILE=false`, `no` or `OFF` turned the profile on, in a folder of that name | Only `on`, `off`, `1` and `0` were words | The usual words for yes and no count, in any case. A folder of such a name is `./no` | `Profiled.TakesNoWordForYesOrNoForAFolder` |
| `ferry profile` found no profile beside `--output-dir` logs or a newer save | Every name that began with `rank-` passed for a record | One function lists records, by their whole name | `Profiled.IsFoundAmongTheRanksLogsAndSaves` |
| `ferry_node_up` vanished for a crashed node, so the manual's alert never fired | It was given only for nodes with a report | It is 0 for every node that has failed or is silent | `Metrics.ShowANodeWithoutAReportAsDownIfItHasFailedOrIsSilent` |
| `ferry_exposed_bytes` was neither the job's memory nor a share of it, once a shard had moved | Each machine that knew the shard's size counted it | Only the machine that serves a shard does, and the manual says to sum | `Copies.TheMetricsOfOnlyOneMachineCountAShardThatHasMoved` |
| `ferry status` said that a fence waited "for the agents to agree" | Every op without a segment passed for a collective, as do requests for tallies and the empty writes of a flush | Those are reads and writes of their shard | `Waits.ForATallyOrAFlushAreNotForACollective` |

Every other setting refuses such words, or takes them for a file or an interface and fails when it looks for that.

**Cost.** `ferry_node_up` also stays 0 for a machine that has left in good order, until it is replaced.
