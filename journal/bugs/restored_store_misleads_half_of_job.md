# Open: a restored store misleads half of a job after a short pause

**Found by** reading what [the rule for long absences](restore_misleads_most_machines.md) left.

**How it shows.** Two machines of four are paused for a few seconds, and the others fence a write to the memory of one. Those lose power, the store is restored, and the sleepers wake. After one or two `FERRY_EXPEL` they go on, and read the old value.
Earlier tries had paused both at once, which begins no failover. One must be failed over before the other is paused, and the backup must lie between.

**Cause.** After less than half of `FERRY_EXPEL`, the answers of half of the machines suffice (`Canvass::has_enough_answers`).

**No rule can be right and go on.** Take a second story, in which the other two lose power just as the pause begins, and etcd restarts with its own disk. That disk is the backup of the first story.
The sleepers have the same memory in both, have been away as long, and get the same answers. So they either read the old value in the first, or wait for an operator in the second.

**What was tried.** The rule for long absences applied after one lease: the silent must be one machine or one zone, unless a launcher answers that has had the store within a lease. That is two lines.
It failed twice over. The script still read the old value in one run of two, for a reason that was not traced.
And a job that nobody had restored stopped: two of five machines lost power 4 s apart, etcd was then down for 2 s, and the rest waited for `ferry drain --gone`. Without the change they go on.

It would also leave the case in which the silent are one zone, or one machine that went on alone, and an etcd whose members are [restored with their memory or outvoted](etcd_proves_too_much.md). Those have no script of their own.

**Test.** [`open.restored_store_misleads_half_of_job`](../../tests/open/restored_store_misleads_half_of_job.sh), which is expected to fail.
