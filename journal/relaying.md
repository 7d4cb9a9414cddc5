# Relaying through the node's own agent

**Problem.** A rank can reach another node by a connection of its own, or hand the operation to its node's agent. The
second costs a hand-off each way, and sometimes a wake-up.

These figures are from the throw-away model that came before ferry (threads and loopback TCP, no fault handling, one
2-second run each). They are thousands of mirrored operations/s.

| | Ranks connect to every agent | Direct gets, relayed writes | All relayed |
|---|---|---|---|
| 4×4, four lanes, sleeping | 171 | 171 | 143 |
| 4×4, four lanes, spinning | 241 | 237 | 190 |
| 16×16, two lanes, sleeping, two runs | 182, 178 | 187, 191 | 227, 213 |
| Connections per lane at 4,096 ranks | 1,044,480 | 1,077,120 | 32,640 |

**Writes are always relayed.** Direct writes gained next to nothing over direct gets alone, and lost on the crowded job.
Beyond speed, the agent sends a write again while its rank computes or after it has died, merges across ranks, and needs
only one duplicate filter for each node. Direct writes were not built in ferry.

**Gets were all relayed at first,** and now go direct on small jobs; [direct-gets](direct-gets.md) has that comparison.

**Each side dials its own connection,** which doubles the model's count. It spares us deciding between two agents that
dial at once, and makes it plain who must send again after a reset: whoever dialled.

**A wrong guess:** that with every thread polling, the two hand-offs would add only a microsecond or two. A relayed get of
8 bytes took about 31 µs, and a direct one 16.
