# The last admitted rank took the job's memory along

**Found by** an independent test of returning ranks.

**How it showed.** Two ranks were killed within one step. No node had crashed and a newcomer was waiting, but the agents exited, and a fenced word was gone.

**Cause.** A job was over once no admitted rank was left, and only an admitted rank could let a newcomer in.

**Fix.** The agents stay for the newcomers, which come in as [heirs](../lives.md#heirs-when-no-admitted-rank-is-left) and may read. That page has the options that lost.

**Test.** `stories.last_admitted_rank_takes_memory_along`, in five ways.

**Cost.** Every entry point writes its record: one more round and a fenced put of the state. So do both ends of a phase with partial sums, if the entry point names its segment.
None of this was timed. A job whose ranks all crash starts each once more before it ends. A node that loses its ranks adds an event or two to the log.

**What is left.** An heir can read the output of a pool that was open [only by gets](partial_sums_out_of_reach.md). If the last rank dies while it writes a record of
several pieces, the checksum fails, and the heirs exit without reading.
