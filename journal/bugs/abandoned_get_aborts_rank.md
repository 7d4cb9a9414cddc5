# Giving up a get aborted its rank under `ulimit -d`

**How it showed.** A get into a buffer from `ferry_buffer_alloc` timed out, or was abandoned. The rank died of a broken invariant.

**Cause.** The agent may still write into those pages, so the rank maps others in their place. Those were private, and so counted
against `ulimit -d`, which the old ones did not.

**Fix.** The new pages are shared and anonymous. If even those are refused, as at `vm.max_map_count`, the call waits for the get to end.

**Test.** `ARankWithoutMemory.CanGiveUpAGetIntoARegisteredBuffer`.

**Cost.** At `vm.max_map_count`, giving up such a get can take longer than `FERRY_TIMEOUT`. Speed was not measured.

**Attack.** A reviewer who did not write it only read it. If the pages cannot be taken back, abandoning still waits for the get without a
limit.
