# A rank that failed lost its last output

**How it showed.** A wrapper sent its rank's output through `gzip`, and the rank printed why it was giving up and exited with 3. The
file was empty or missing. This is [output_filter_is_killed](output_filter_is_killed.md) with another status.

**Cause.** A job that was being ended signalled every node's process group at once, and the filter is in that group.

**Fix.** If a rank's failure ends the job, each launcher first waits up to 3 s for the filters that its exited ranks have left, and
says so if that was not enough. Ctrl-C and the loss of a node end everything at once, as before. The filters of ranks that have to be
ended are still signalled with them.

**Test.** `Run.LetsTheFilterOfARankThatHasFailedFinish`, `Run.AFilterThatNeverFinishesDoesNotKeepAFailedJob`, and
`AfterTheJob.ARankThatFailsLetsTheFiltersOfOtherMachinesFinish`, for a machine whose own ranks have succeeded.

**Cost.** A failed job with such a filter ends up to 3 s later.

**Attack.** A reviewer who did not write it tried a chain of filters, busy neighbours, two ranks that fail in turn, and `--survive`. No output
was lost. The other ranks run on during the wait and get `FERRY_ERR_RANKS_FAILED`, as they already could for half a second. A first Ctrl-C within
the wait does not shorten it.
