# Three small faults of the profile and the metrics

**Found by** an independent test of b208ffd2.

| How it showed | Cause | Fix | Test, in `inspect` |
|---|---|---|---|
| `FERRY_PROFILE=false`, `no` or `OFF` turned the profile on, in a folder of that name | Only `on`, `off`, `1` and `0` were words | The usual words for yes and no count, in any case. A folder of such a name is `./no` | `Profiled.TakesNoWordForYesOrNoForAFolder` |
| `ferry profile` found no profile beside `--output-dir` logs or a newer save | Every name that began with `rank-` passed for a record | One function lists records, by their whole name | `Profiled.IsFoundAmongTheRanksLogsAndSaves` |
| `ferry_node_up` vanished for a crashed node, so the manual's alert never fired | It was given only for nodes with a report | It is 0 for every node that has failed or is silent | `Metrics.ShowANodeWithoutAReportAsDownIfItHasFailedOrIsSilent` |

Every other setting refuses such words, or takes them for a file or an interface and fails when it looks for that.

**Cost.** `ferry_node_up` also stays 0 for a machine that has left in good order, until it is replaced.
