# An etcd whose every answer took 2 s allowed no failover

**Found by** an independent test of [a pause after an answer](stale_answer_hides_pause.md). `9c759a98` has it too.

**How it showed.** Behind a proxy that delays each answer by 1.3 s, a failover took 11 s. At 2 s there was none in 90 s. Nothing was lost.

**Cause.** A request's limit of 1.5 s doubles after a failure, and each success set it back. So every second request failed, and an append needs two in a row.

**Fix.** With a user's etcd, the limit is three times the slowest recent answer, from 1.5 to 4.5 s, [unless another member is quicker](slowing_member_of_etcd_expels_healthy_machines.md). Each answer lets a quarter of that memory go, so a limit does not stay long. The watch may lag as much.
The job's own etcd keeps the short limit, since a change of member costs nothing there.

**Cost.** A member that hangs just after a slow answer is left later.

**Test.** `stories.slow_etcd_stops_failover`, which is the script that showed it.
