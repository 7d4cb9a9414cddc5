#!/bin/bash
# unlaunched_cuts.sh RANK_PROGRAM STORY: three nodes as under mpirun, of which node 0 keeps the view.
#   cut       Nothing gets through for over ten times FERRY_EXPEL. Nothing may be lost.
#   deserted  The same, but two nodes' ranks are killed as the cut begins. One of those is under srun, whose step ends there.
#   filtered  The same, but that node is under mpirun, and only a filter of its output ends with its rank.
#   proxied   The same, but that is MPICH's, whose proxy then has nothing left to read, and leaves the machine.
#   unread    The same, but that node has lost its rank and its mpirun before the cut.
#   host      Node 0 loses power. The others say what to do, and end once mpirun has ended the job.
#   holders   The other two lose power. Node 0 does the same.
#   rankless  As host, but node 1's rank has died long before.
#   mpich     As host, but under MPICH.
set -eu
if [ $# = 2 ]; then
  unshare --map-root-user --net nft add table ip cut || exit 77
  exec unshare --map-root-user --net "$0" "$@" inside
fi
ip link set lo up
cd "$(mktemp -d)"
agent_at() { ss -Htlnp "sport = :$1" | grep -o 'pid=[0-9]*' | cut -d= -f2; }
standby() { ss -Htlnp | grep -oP '"ferry-standby",pid=\K[0-9]+'; }
trap 'kill -9 $(jobs -pr) $(standby) $(for port in 700{0,1,2}; do agent_at $port; done) 2>/dev/null || true; cat output-*; rm -r "$PWD"' EXIT
export FERRY_LEASE=1s FERRY_EXPEL=2s FERRY_RANKS_PER_NODE=1 FERRY_PORT=7000
if [ "$2" = cut ]; then export FERRY_TIMEOUT=1min; fi

for rank in 0 1 2; do
  mkfifo pipe-$rank
  sign=OMPI_COMM_WORLD_SIZE=3
  if [[ $2 = deserted && $rank = 1 ]]; then sign="SLURM_STEP_NUM_TASKS=3 PMI_SIZE=3"; fi
  if [[ $2 =~ proxied|mpich ]]; then sign=MPI_LOCALNRANKS=1; fi
  if [[ $2 = proxied && $rank = 1 ]]; then # The rank's parent ends with it.
    cat pipe-$rank >output-$rank &
    mpiruns[rank]=$!
    mkfifo pid-$rank
    (env $sign "$1" . $rank 3 &>pipe-$rank & echo $! >pid-$rank && wait) &
    read -r "pids[rank]" <pid-$rank
  elif [[ $2 =~ cut|filtered|proxied || ($2 =~ deserted|unread && $rank = 2) ]]; then # This script plays mpirun.
    cat pipe-$rank >output-$rank &
    mpiruns[rank]=$!
    env $sign "$1" . $rank 3 &>pipe-$rank &
    pids[rank]=$!
  else # The reader is the rank's parent.
    mkfifo pid-$rank
    (env $sign "$1" . $rank 3 &>pipe-$rank & echo $! >pid-$rank && exec cat pipe-$rank >output-$rank) &
    mpiruns[rank]=$!
    read -r "pids[rank]" <pid-$rank
  fi
done
await() { timeout 60 sh -c "until grep -qs -e '$2' output-$1; do sleep 0.05; done"; }
await_no_agent() { timeout 90 sh -c "while ss -Htln | grep -q .; do sleep 0.2; done"; } # Nor a standby.
for rank in 0 1 2; do await $rank ready; done
if [ "$2" = rankless ]; then kill -9 "${pids[1]}" && unset "pids[1]"; fi
sleep 2 # The agents have answered each other.

nft add table ip cut
nft add chain ip cut input '{ type filter hook input priority 0; }'
if [ "$2" = unread ]; then
  kill -9 "${pids[1]}" "${mpiruns[1]}"
  nft 'add rule ip cut input tcp flags == syn counter' # Node 1's probes.
  timeout 60 sh -c "until nft list table ip cut | grep -qE 'packets ([4-9]|[0-9]{2})'; do sleep 0.2; done"
fi
case $2 in
  cut)
    nft add rule ip cut input drop
    sleep 25
    nft delete table ip cut
    touch read-{0,1,2}
    for pid in "${pids[@]}"; do wait "$pid"; done
    ;;
  deserted | filtered | proxied | unread)
    nft add rule ip cut input drop
    kill -9 "${pids[0]}"
    if [ "$2" != unread ]; then kill -9 "${pids[1]}" "${mpiruns[1]}"; fi
    await 0 "this agent stays"
    sleep 2 # Nothing shows that the other has decided the same.
    nft delete table ip cut
    touch read-2
    wait "${pids[2]}"
    ;;
  host | rankless | mpich)
    nft add rule ip cut input drop
    kill -9 "${pids[0]}" $(standby) $(agent_at 7000)
    for rank in 1 2; do await $rank "if it has gone for good, end the job"; done
    kill -9 "${pids[@]:1}" "${mpiruns[@]:1}"
    ;;
  holders)
    # If they ran on behind the cut for a lease, one would give node 0 a copy of what the two share.
    agents=($(agent_at 7001) $(agent_at 7002))
    kill -STOP "${agents[@]}"
    nft 'add rule ip cut input th dport 7001-7002 drop; add rule ip cut input tcp flags & (fin | rst) != 0 drop'
    kill -9 "${pids[1]}" "${pids[2]}" "${agents[@]}"
    await 0 "2 --gone"
    kill -9 "${pids[0]}" "${mpiruns[0]}"
    ;;
esac
await_no_agent
