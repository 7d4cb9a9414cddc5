# A machine that had lost its way to etcd hung the job

**How it showed.** One of two machines, with two nodes each, could not reach the etcd of `--etcd` any more. It was never expelled, and the next
barrier after a death hung on every rank.

**Cause.** The monitor of the store counted nodes, and took two partners of three for a store that was down.

**Fix.** None of its own. The case has passed since a machine counts once ([no_failover_for_a_machine](no_failover_for_a_machine.md)).

**Test.** None of its own yet, and nobody has tried variants of it.

**Cost.** None beyond that fix.
