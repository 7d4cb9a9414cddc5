#!/bin/bash
# Under MPICH, the first machine takes in nothing but what comes to the port of the event log. So its node is expelled, and
# its standby takes over, but gets no answer to its own calls. It must stay for the nodes that use the log.
# shellcheck source=tests/support/mpi_word_job.sh
source "$(dirname "$0")/../support/mpi_word_job.sh"
in_own_namespaces "$@"
type nft >/dev/null || exit 77
FERRY_EXPEL=4s start_mpi_job mpich 1
agent=$(($(ps -o ppid= -p "$standby")))
port=$(ip netns exec m0 ss -Htlnp | grep ferry-standby | grep -oP '192.0.2.1:\K[0-9]+') || broken "the log has no port"
ip netns exec m0 nft "add table ip cut; add chain ip cut in { type filter hook input priority 0; }
  add rule ip cut in iifname eth0 tcp dport != $port drop" || exit 77
await 90 "[[ ! -e /proc/$agent/cwd ]]" || broken "node 0 has not been expelled"
sleep 12 # It would have left by now, had no word come.
[[ $(pgrep -r D,R,S -x ferry-standby) == "$standby" ]] || fail "the standby has left a job that runs"
word_is_whole && word_is_served 2 || fail "the job has not outlived one fault"
mpi_job_ends_well
