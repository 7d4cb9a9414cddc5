# Open: idle connections kill etcd

**How it showed.** Somebody without the job's secret holds idle connections to two of the members of etcd that ferry started. They run out
of descriptors, and die when they next list their data folder, as they do every 30 s. They are never started again, so the job ends on every
machine and all its memory is lost. It takes as many connections as `ulimit -Hn` (2,048 here). A flood at any other moment leaves the peer
port deaf for good. docs/clusters.md: the members "use TLS, with a key made for the job", and the job "can outlive any machine"; here none
has failed.

**Cause.** EtcdMember (src/launcher/etcd_member.cpp) lets etcd listen itself. etcd has no deadline for a handshake on its client port, and
no cap on its peer port. Agents and launchers have both (Acceptor, LogServer).

**Fix.** None yet. The script says what is known.

**Test.** [`open.idle_connections_kill_etcd`](../../tests/open/idle_connections_kill_etcd.sh), which is expected to fail.
