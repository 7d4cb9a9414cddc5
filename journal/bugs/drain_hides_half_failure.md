# A move hid a half-failure

**Found by** an independent test of recorded histories. One of five machines stopped receiving packets of over 1000 bytes, just as another node was drained and
the drain undone. About one time in five, fences waited for 32 to 64 s, and not for 9. The release does the same.

**Cause.** The sick machine lagged in the log, since its etcd lost large packets too. So its pings asked for rumours, of up to 1216 bytes of events. Those were lost, and
the sender's pings stuck behind them, on each new connection again. A trial's stall counts only while pings pass on the connection, and datagrams keep a node
alive for `FERRY_EXPEL`.

**Fix.** A node with which a trial stands still is sent no events (`PathMonitor::jammed`). Collectives had that rule already.

**What lost.** Rumours of two events would pass a limit of 600 bytes. But a node that lags would need four times the messages, and
[small packets are what overloads a large job](../packets-of-a-loss.md). It was not built.

**Cost.** A node that has lost the store hears no news over a path that moves no data, until it does again. The first rumour can still hold up pings until its connection
is replaced. In 50 tries of the first case on a loaded machine, fences waited for 8 to 11 s, and once for 14 s, which is over the 13 leases. The cause of that one was not found.

**Tests.** `Half.RumoursOfAMoveDoNotHideIt` in the simulator: with datagrams, memory moved after 11.5 to 17.7 leases before, and now after 9.1 to 10.8.
`tests/stories/drain_hides_half_failure.sh` has a limit of 400 bytes, and failed in four runs of four before.

**Attack.** An independent test kept etcd from one of five machines, which also lost large packets from all or from one, or had a slow link, while a node was drained or crashed. In five jobs no get was stale or counted a sum twice, and no live node was expelled. Healthy ranks waited 8.8 s at most, and the sick machine caught up without etcd once its path was mended.
