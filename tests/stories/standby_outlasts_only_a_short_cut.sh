#!/bin/bash
# Under MPICH, the first agent is killed and its standby takes over. It must stay through a cut of 5 s, in which a firewall
# answers its calls with resets. Then the other machines lose power, and it must leave after FERRY_EXPEL.
# shellcheck source=tests/support/mpi_word_job.sh
source "$(dirname "$0")/../support/mpi_word_job.sh"
in_own_namespaces "$@"
type nft >/dev/null || exit 77
FERRY_EXPEL=8s start_mpi_job mpich 1
await 60 "ip netns exec m0 ss -Htnp | grep -c ferry-standby | grep -qx 2" || broken "the standby does not have both tethers"
kill_first_agent
await 60 "ip netns exec m0 ss -Htnp | grep -c ferry-standby | grep -qx 4" || fail "the standby has not taken over"
ip netns exec m0 nft 'add table ip cut; add chain ip cut out { type filter hook output priority 0; }
  add rule ip cut out oifname eth0 tcp flags == syn reject with tcp reset' || exit 77
ip link set port0 nomaster
sleep 5
ip link set port0 master hub
ip netns exec m0 nft delete table ip cut
sleep 5 # It would have left by now, had no word come.
[[ $(pgrep -r D,R,S -x ferry-standby) == "$standby" ]] || fail "the standby has left a job that runs"
word_is_whole && word_is_served 2 || fail "the job has not outlived the cut"

# Stopped processes do not tell mpirun, which would kill the standby.
for machine in 1 2; do signal_machine STOP $machine && ip link set port$machine nomaster; done
await 20 '! pgrep -r D,R,S -x ferry-standby >/dev/null' || fail "the standby outlives its job"
