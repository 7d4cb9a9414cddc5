# Open: under mpirun, an agent ends in a long cut if its ranks and the filter of their errors have

**How it showed.** A node's ranks wrote their errors to a filter, as with `mpirun sh -c 'program 2>&1 | head'`. In a cut, the ranks and the filter
ended, and `mpirun` went on. Ten times `FERRY_EXPEL` later the agent ended, and its memory was gone after the cut. Mirrored memory is lost if both holders do so.

**Cause.** The agent takes an unread standard error for the end of `mpirun`.

**Fix.** [In part](lost_reader_ends_agent_in_cut.md): a filter that ends before the cut does no harm. Not tried, for lack of time: to watch the
process of `mpirun` on that machine, which is the nearest ancestor of the rank without its variables.

**Test.** [`open.filter_ends_agent_in_cut`](../../tests/open/filter_ends_agent_in_cut.sh), which is expected to fail.

**Cost.** None so far.
