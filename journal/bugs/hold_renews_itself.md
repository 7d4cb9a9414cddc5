# A machine that held back from etcd took its own hold for an absence

**How it showed.** A tester found it in an attack on [an earlier fix](short_cut_forks_restored_etcd.md), which caused it. A machine reached
the etcd of `--etcd` through a proxy that closed connections after 1.2 s of silence. After one pause of 2 s, its launcher never confirmed or
appended again, so its mirrors did not take over.

**Cause.** A client whose watch breaks holds back for 1.5 s if it was out of touch for over a second (store/etcd_log.cpp). It read nothing
during a hold. So if the watch broke again 1 to 1.5 s later, the hold counted as the absence that began the next.

**Fix.** During a hold the client reads the log's head four times a second, only to stay in touch. It still confirms and appends nothing.
A real cut makes those reads fail, so it still counts.

**Test.** `AHold.EndsThoughTheWatchKeepsBreaking` and `AHold.DoesNotHideACut`.

**Cost.** Four small reads a second from each machine that is holding back.

**Attack.** A tester who did not write it reran the script, and five variants of its proxy: silences of 0.6, 1.05 and 1.45 s, an end to every
connection after 1.2 s, and requests that came 0.2 s late. The mirror took over each time. In three more jobs a machine was cut off 0.2 to 1.2 s
after a long pause, while etcd came back with an old disk. All went on with every fenced word. Both tests passed six times on two cores, and the
first fails without the fix. The second passes without it, and also if the client only claims to be in touch and reads nothing, so no test
shows that the read is needed.
