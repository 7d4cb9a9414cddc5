# A restored store let an expelled machine go on

**Found by** an independent test of restores. It was then listed as [not promised](etcd_comes_back_old_to_nobody.md), with a test that demanded the stale read.

**How it showed.** One of two machines was paused and expelled, and the other changed a word. The store was restored, the other machine fell silent, and the first woke and read the old value.

**Cause.** After an absence a launcher believed the store if nobody contradicted it within a lease.

**Fix.** The length of the absence decides how many must answer (rule 1 in `core/canvass/canvass.h`). In a lease the others can take a machine's shards over, so after that half of the machines must answer. In half of `FERRY_EXPEL`
they may have expelled it, so after that more than half must. Otherwise it waits, and names the order that lets it go on. A launcher whose log already shows that it has no node needs nobody.

The wait for a silent keeper is no absence, but a pause during it is. Nor is a slow write one, since [the folder is watched meanwhile](slow_folder_keeps_log_in_etcd.md).

| Not done | Why |
|---|---|
| More than half after any absence or broken connection | One crash of two machines, or of one zone of two, can itself break the connection to etcd. The job would then need its operator after a single fault |
| Recognise a restored store | A copy of its disk has the same identity, and is just what this machine has last seen |

**What remains.** The store goes back while all who know the latest events are silent, and those who answer are enough: most of the machines, or half of them after less than half of `FERRY_EXPEL`.
Or all of that happens in the 2 to 5 s for which a running launcher waits for its keeper. These look just like faults that the job must outlive by itself.

**Tests.** `stories.restored_etcd_revives_expelled_machine`, `stories.restored_folder_revives_expelled_machine`, and `AStoreThatForgets.DoesNotMisleadAMinorityThatHasSlept` in the simulator's scenarios.

**Cost.** If one of two machines dies while the other is paused or without the store for half of `FERRY_EXPEL`, the survivor waits for `ferry drain --gone`. So does a minority after a lease.

**Attack.** An independent test found that the wait also [held a job without `--survive`](crash_in_outage_hangs_plain_job.md). Two machines with a `FERRY_EXPEL` of 500 ms outlived their keeper. It also showed [what remained](restore_misleads_most_machines.md), and [the cost](crash_in_outage_needs_operator.md).
