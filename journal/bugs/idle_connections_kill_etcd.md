# Idle connections kill etcd

**How it showed.** Somebody without the job's secret holds idle connections to two of the members of etcd that ferry started. They run out
of descriptors, and die when they next list their data folder, as they do every 30 s. They are never started again, so the job ends on every
machine and all its memory is lost. It takes as many connections as `ulimit -Hn` (2,048 here). A flood at any other moment leaves the peer
port deaf for good. docs/clusters.md: the members "use TLS, with a key made for the job", and the job "can outlive any machine"; here none
has failed.

**Cause.** EtcdMember (src/launcher/etcd_member.cpp) lets etcd listen itself. etcd has no deadline for a handshake on its client port, and
no cap on its peer port. Agents and launchers have both (Acceptor, LogServer).

**Fix.** etcd listens only on Unix sockets in the launcher's private folder. The launcher owns both ports (store/etcd_door.h), speaks TLS
there, and passes on only callers that have shown the job's key. Each port gives the others a sixteenth of the descriptors, and 10 s. The
ports close when the member ends, so a dead member still refuses calls.

**Test.** `FolderWithEtcd.CallersWithoutTheKeyAreFewAndDoNotStay`.

**Cost.** One more hop on each call to a member (not measured), two threads, and libssl. A member does not answer while its launcher is
paused. A flood that never stops can still push out a new caller in the middle of its handshake, which then dials again.

**Attack.** A reviewer who did not write it stopped the launcher of etcd's leader for half a minute, on three machines and on five, and then the
leader's etcd alone, with `ulimit -n` as low as 160. The others went on taking writes, and each job then outlived a crash. A flood of handshakes did
[starve the members](handshakes_starve_etcd.md), which is fixed. The build without OpenSSL works, and `scripts/packages` had libssl already. Read and
not run: a stranger who listens on a spare's port first keeps that machine from becoming a member, as before.
