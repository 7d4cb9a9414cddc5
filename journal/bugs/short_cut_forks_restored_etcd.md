# A machine that was cut off for two seconds forked an etcd with an old disk

**How it showed.** A tester of the operator's tools found it. A machine was cut off for 1.8 s, and its memory failed over. Meanwhile the etcd of
`--etcd` was started again with an old disk. The machine appended before the others had put the log back, and they ended the job.

**Cause.** A client held back only after 5 s without etcd (store/etcd_log.cpp), but one lease is enough to miss events.

**Fix.** No etcd goes back without breaking its connections. So a client whose watch or request has failed compares the store first, and holds
back if it was out of touch for over a second. libcurl no longer hides a dead connection by sending the request again.

**Test.** `AnEtcdThatMayHaveRestarted.GetsNoEventUntilOthersCouldPutItsLogBack`.

**Cost.** With `--etcd`, a machine waits 1.5 s more after a cut that made a request fail, and often when the member that it uses dies or hangs.
A failover that needs that machine just then takes as much longer. Others take no longer.
