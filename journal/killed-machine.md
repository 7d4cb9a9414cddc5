# A machine whose processes are killed

**The problem.** When an agent dies, its launcher says so. When both are killed, nobody did, and collectives waited `FERRY_EXPEL` for the machine's ranks. On
[the rig](rig.md#losses) they counted as failed after 30 s, though their kernel had closed every connection at once.

**The result.** With `scripts/rig --at 5:kill:6 -- halcyon --seconds 10 --mib-per-rank 4` they count as failed after 0.5 s, in one run on a busy host. Collectives go on a lease
after that, since a rank may outlive its agent and read under its leases.

| What could prove the death | |
|---|---|
| A reset, or a refused call | A firewall sends both, and [has fooled us](bugs/rejoin_believes_a_firewall.md). |
| The end of a connection that carries data | A live agent closes those whenever they stall. |
| The launchers' tethers | They join only a few launchers, and a job under MPI has none. A launcher's end is not its agents' either. |
| **The idle connection of `ExitWatch`** | Each partner has one already, authenticated, which a live agent never closes. It was believed for last copies, and used for nothing else. |

So no proof was added, and the launcher only words the news. What it took to act on that one at once:

- **A new call must fail too.** A proxy may close an idle connection in good order. If the call succeeds it becomes the new watch.
- **No waiting for a lease of silence.** The lease after the expulsion would come on top of it.
- **A quarter of a second for the launcher,** which knows the exit status. It loses that race when its member of etcd is stopped, so the other machines say "has died" either way.
- **It is an expulsion,** and not the launcher's event. So it lifts no lease and takes no last copy, and a node that misses most of its partners does not propose it.
- **It is void once the job is over.** Agents exit then, and one that hears of the end late would fail their ranks.

We first also spared a node if the other holder of one of its shards was silent. The simulator showed that some partner always watches just one of the two. Watching all the
holders would take thousands of dials just as the repairs begin, and would guard only against a forged close during a second fault. So of two holders that are killed, one goes at once,
and the other after twice `FERRY_EXPEL`.

**What it costs.** A proxy between the machines that closes its connections in good order and refuses new ones passes for the death of what is behind it.

**Tests.** `Exits` in the simulator, `AWatchedAgent` in `links`, and `faults.killed_machine_is_not_waited_for`.
