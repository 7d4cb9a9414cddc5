# shellcheck shell=bash
# The job of word_job.sh under MPI, with three nodes. All ranks write to log0.
# shellcheck source=tests/support/word_job.sh
source "$(dirname "${BASH_SOURCE[0]}")/word_job.sh"
export FERRY_MIRROR_WIDTH=1

# start_mpi_job mpich|openmpi OWNER: the rank OWNER has the word. MPICH's nodes are three `machines`, but Open MPI's
# ranks must share the network of mpirun.
start_mpi_job() {
  local flags tasks
  type "mpirun.$1" "mpicc.$1" >/dev/null || exit 77
  cat >program.c <<'END'
#include <ferry_mpi.h>
#define ferry_init() ferry_init_mpi(MPI_COMM_WORLD)
#define main obey_orders
#include "word.c"
#undef main
int main(int argc, char** argv) {
  MPI_Init(NULL, NULL);
  return obey_orders(argc, argv) == 2 ? 2 : MPI_Finalize();
}
END
  read -ra flags < <(pkg-config --cflags --libs ferry)
  "mpicc.$1" -I "$support/../lifetimes" program.c "${flags[@]}" -o program || broken "the program does not compile"
  if [[ $1 == mpich ]]; then
    machines 3
    export FERRY_INTERFACE=eth0
    tasks=(-n 1 nsenter --net=/run/netns/m0 ./program "$2" : -n 1 nsenter --net=/run/netns/m1 ./program "$2" :
      -n 1 nsenter --net=/run/netns/m2 ./program "$2")
  else
    export FERRY_RANKS_PER_NODE=1 TMPDIR=$PWD
    tasks=(--allow-run-as-root --oversubscribe --bind-to none -n 3 ./program "$2")
  fi
  touch go
  {
    HOME=$PWD "mpirun.$1" "${tasks[@]}"
    echo "mpirun exits with $?"
  } &>log0 </dev/null &
  await 120 'grep -sc ^ready log0 | grep -qx 3' || broken "the job did not start"
  standby=$(pgrep -x ferry-standby) || fail "there is no standby"
}

word_is_whole() { order 2 get && says 120 0 'the get gave' && says 1 0 'the get gave FERRY_OK and 1$'; }

# Rank 2 puts so much into the word, and rank 1 then gets it.
word_is_served() {
  order 2 put "$1" && says 120 0 "has put $1, and the fence gave FERRY_OK" &&
    order 1 get && says 120 0 "the get gave FERRY_OK and $1\$"
}

kill_first_agent() { kill -KILL "$(($(ps -o ppid= -p "$standby")))" || broken "there is no agent"; }

await_no_process() { await "$1" "! pgrep -r D,R,S,T '^ferry-[as]' >/dev/null"; }

# The last two ranks end with the news that rank 0 has failed, which takes an event in the log.
mpi_job_ends_well() {
  for rank in 0 1 2; do order "$rank" end; done
  says 120 0 'mpirun exits with 0' || fail "mpirun does not end well"
  (($(grep -Ec 'has ended with FERRY_(OK|ERR_RANKS_FAILED)' log0) >= 2)) || fail "the other ranks have not ended well"
  await_no_process 5 || fail "a process outlives its job"
}
