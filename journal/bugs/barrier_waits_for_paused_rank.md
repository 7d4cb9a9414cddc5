# Open: barrier waits for paused rank

**How it showed.** A barrier waits for a stopped rank for as long as it is stopped, with no error and no message. So do the other
collectives, saves, and ferry_tasks_next.

**Cause.** a collective cannot be left once it is entered, and a stopped rank looks like one that is still computing.

**Fix.** None yet. The script says what is known.

**Test.** [`open.barrier_waits_for_paused_rank`](../../tests/open/barrier_waits_for_paused_rank.sh), which is expected to fail.
