# A job that began without some ranks never said so

**How it showed.** With `--machines 1..2`, a program that adds up `range(rank, 100, size)` printed 2450 for 4950, and exited with 0.

**Cause.** `ferry_size` counts ranks that have no process yet, and no collective reported them. Every program from before such jobs takes
`FERRY_OK` to mean that all ranks have taken part.

**Fix.** A program that has not called `ferry_catch_up` could never get those ranks, so its collectives give `FERRY_ERR_STATE`. One that has
is told `FERRY_ERR_RANKS_FAILED` by its first entry point, which still opens its door. Reporting in the first collective of any kind would not
do: in Python that is mostly `zeros`, which carries on through failures.

**Test.** `Entry.ShortStart`.
