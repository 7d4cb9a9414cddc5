# A machine that was cut off for two seconds forked an etcd with an old disk

**How it showed.** A tester of the operator's tools found it. A machine was cut off for 1.8 s, and its memory failed over. Meanwhile the etcd of
`--etcd` was started again with an old disk. The machine appended before the others had put the log back, and they ended the job.

**Cause.** A client held back only after 5 s without etcd (store/etcd_log.cpp), but one lease is enough to miss events.

**Fix.** No etcd goes back without breaking its connections. So a client whose watch or request has failed compares the store first, and holds
back if it was out of touch for over a second. libcurl no longer hides a dead connection by sending the request again.

**Test.** `AnEtcdThatMayHaveRestarted.GetsNoEventUntilOthersCouldPutItsLogBack`.

**Cost.** With `--etcd`, a machine waits 1.5 s more after a cut that made a request fail, and often when the member that it uses dies or hangs.
A failover that needs that machine just then takes as much longer. Others take no longer. With `--etcd` and all machines on a member
that dies, the longest stall of a failover went from 1.9 to 3.5 s.

**Attack.** A tester who did not write it reran the script, and five variants under load: cuts of 0.4 to 3.5 s, pauses, an empty disk, and a
lease of 200 ms. All jobs went on with every fenced word. Failovers after a loss of power were timed against the old code. With ferry's own
etcd, where none of this applies, they took 0.8 to 3.1 s (1.0 to 2.2 s before; four runs each). With `--etcd` and every machine using the
member that died, they took 3.5 s, not 1.9 s. If only one survivor used it, they took up to 3.3 s, not 1.7 s, and `ferry status` counted
more failovers than before in 6 runs of 11. No healthy node was expelled, even with `FERRY_EXPEL=2s`. The attack found
[one bug that this fix had caused](hold_renews_itself.md), which is now mended: behind a proxy that broke the watch every 1.2 s, each hold
counted as the absence that began the next, so after one pause the machine never appended again. The new test fails without the fix,
and passed three times on two cores.
