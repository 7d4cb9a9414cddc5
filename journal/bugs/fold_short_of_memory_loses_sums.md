# The end of a phase lost sums when one rank was short of memory

**How it showed.** A rank under `ulimit -v` got `FERRY_ERR_NO_MEMORY` from `ferry_accumulate_end`, and called again. The others got
`FERRY_OK`, and fenced accumulates were missing from the sums.

**Cause.** The fold allocated after its first round, and left the call alone. Each new try passed for the others' next round, so they
finished without its share.

**Fix.** Once the fold has changed a block it cannot be refused, so it now needs no heap. A phase takes the fold's room when it begins,
and goes without partial sums if any rank has none. The fold works through one set at a time in that room. It reads ahead only if the
heap allows, and otherwise asks the agent by a get that allocates nothing (`Reader::get_between_rounds`).
[Each round has its own signature](no_heap_between_rounds.md).

**Test.** `AFailedAllocation.SpoilsNoPhase` and `SpoilsNoPool`.

**Cost.** A phase holds 128 KiB of heap on each rank, and a list of the team's ranks by node. A rank that folds several sets reads their
keys twice. Speed was not measured.

**Attack.** A reviewer who did not write it ran 60 phases and pools with one or two nodes crashing at a random moment, in half of them while
one rank ran out of heap in the end. No block had a wrong sum, and all survivors had the same status.
