# A repair of other memory stopped a Fortran program

**Found by** an independent test of the clients. While a repair filled a slow link, calls without `stat` stopped their ranks with `FERRY_ERR_TIMEOUT`. The release does too.

**Cause.** Outside a pool, such a call was repeated only after news of the very shard that it waited for. Memory that the repair only crowded out counted as silent.
[Tasks had been mended](task_outlasts_link_filled_by_repair.md), and Fortran had not. Python's global arrays and `libarmci` repeat every timeout.

**Fix.** The rule for tasks: the call goes on while any memory is at risk and no node is silent. `FERRY_GIVE_UP` runs meanwhile.

**Cost.** While memory is at risk, such a call that waits for a stopped rank can take `FERRY_GIVE_UP` to stop the program, and not one timeout.

**Test.** `tests/stories/fortran_stops_in_long_repair.sh`.

**Attack, by an independent test.** Read the change and reran its story; no find.
