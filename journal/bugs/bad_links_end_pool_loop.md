# An outage of all links ended the README's loop

**How it showed.** Three nodes with default settings lost every large packet for 24 s. On each rank `ferry_tasks_next` timed out, which ended
the README's loop, and so did `ferry_tasks_end`. The program looked at neither status, and printed a sum of 0.

**Cause.** A pool's calls waited only for memory that the view says awaits a holder. While all links are equally bad, no memory moves, and
the view says nothing.

**Fix.** The calls that begin a pool, give its tasks and end it wait `FERRY_EXPEL` beyond their timeout for any mirrored memory. So an outage
that would not expel a node does not end the loop either. The README's loop now also keeps the status of the end.

That bound has [since been raised](long_outage_ends_pool_loop.md). They still time out as before on unmirrored memory, in a job of one node, and [with a very long lease](short_timeout_ends_pool_loop.md). A program that meets those
must make the call again, as `ferry.h` says.

**Test.** `faults.BlackHole.BetweenAllNodesOnlyDelaysAPool`.

**Cost.** With default settings such a call can take 40 s, not 10, before it gives an error. Python and Fortran
[no longer pay that](bound_pool_gives_up_late.md). Speed was not measured.

**Attack.** A reviewer who did not write it timed the calls in such an outage, with a timeout of 1 s and `FERRY_EXPEL=4s`. `ferry_tasks_next` and
`ferry_tasks_end` gave their errors after 5.1 s, and fences and a get between them after 1.1 s. So the error still comes in a set time, and other
calls are not affected. An error after one timeout cannot be had as well: a loop that ends at its first error leaves tasks that nobody can run for it.
