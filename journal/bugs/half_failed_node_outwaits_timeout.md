# Open: two calls on a half-failed node outlasted their timeout

**How it showed.** Once, in `scripts/check long --seed 253 --faults 12`, as part of a longer run. A node lost its large packets for 10 s. A flush
and a get of its ranks, both to one rank's memory on that node, took all of that time, with a timeout of 6 s. They then succeeded, and the values
were right. Its calls to other memory timed out as they should.

**Cause.** Not shown. After 4.3 s the node's memory moved and was repaired, within half a second, and the node then received nothing more. Word of
a repair's progress is small enough to pass such a link, and begins the timeout again (`Stream::on_repair_steps`). That would fit the record.

**Fix.** None was tried.

**Test.** None. The check's rule `deadline` found it, but a seed does not fix the timing.
