# A proxy's outage passed for the death of the nodes behind it

**How it showed.** An independent test put a proxy before an agent, and restarted it. The healthy node was expelled at once, with its unmirrored
memory. With both holders behind proxies, the last copies were given up.

**Cause.** An orderly close and a failed call were taken for proof that an agent had ended. They prove only that the process at the far end of that
TCP connection has.

**Fix.** The connection is made only if that process is the agent. The caller signs its own address and port in the greeting, and the agent refuses
the call if it sees others. Behind a proxy nothing is proved, and the node is treated as after a loss of power.

| Other ways | Why not |
|---|---|
| Believe only launchers and the operator | A machine whose processes are all killed would cost `FERRY_EXPEL` again, also on the usual networks without a proxy |
| Let the janitor sign a report | It dies too when a container or a control group is killed |
| Ask by UDP as well | Meshes often carry none, and a firewall forges the refusal |

A proxy that forges the caller's address *and* port in both directions would still pass. So would a firewall that forges an orderly close just as the
way is cut.

**Test.** `stories.proxy_restart_expels_healthy_node` and `stories.proxy_outage_gives_up_last_copies`, which fail on `9c759a98`.

**Cost.** Behind a proxy or address translation, the ranks of a machine that is killed with its launcher count as failed after `FERRY_EXPEL`, and its
last copies need `ferry drain --gone`.

**Attack.** An independent test ran both stories, and read the code for a refused call that passes for a death, or that keeps ranks from starting. It found
neither.
