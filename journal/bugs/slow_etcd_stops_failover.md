# Open: an etcd whose every answer takes 2 s allows no failover

**Found by** an independent test of [a pause after an answer](stale_answer_hides_pause.md). `9c759a98` has it too.

**How it shows.** Behind a proxy that delays each answer by 1.3 s, a failover takes 11 s. At 2 s there is none in 90 s. Nothing is lost.

**Cause, by reading.** A request's limit of 1.5 s doubles after a failure, and each success sets it back. So every second request fails, and an append needs two in a row.

**Fix.** None has been tried. A limit that stays long would also slow the search for a member that works, after an election.

**Test.** `open.slow_etcd_stops_failover`.
