#!/bin/bash
# Three nodes start without a launcher, as under MPI. Nodes 1 and 2 hold rank 1's memory, and run under `ulimit -t 2`. Rank 0 keeps writing
# there. The kernel kills both agents, and a fenced word is lost, though nothing has failed and their ranks only sleep. Node 0 has no room
# for a copy, so that it does not matter how close together they die.
# Cause: an agent inherits the hard limit from the rank that starts it, and can neither lift it nor ignore its signal.
# Fix: refuse such a job, as `ferry run --survive` does. With the argument `control`, the limit is a soft one.
if [ -z "${INSIDE:-}" ]; then
  unshare --map-root-user --net true || exit 2
  INSIDE=1 exec unshare --map-root-user --net "$0" "$@"
fi
source=$(realpath "$(dirname "$0")/../lifetimes/unlaunched_rank.c")
agent_at() { ss -Htlnp "sport = :$1" | grep -o 'pid=[0-9]*' | cut -d= -f2; }
give_up() { cat log-*; exit 2; }
dir=$(mktemp -d); cd "$dir" || exit 2
trap 'kill -9 $(jobs -pr) $(agent_at 7000) $(agent_at 7001) $(agent_at 7002) 2>/dev/null; rm -rf "$dir"' EXIT
cat >test.c <<'END'
#define main unused_main /* Only its way of meeting is wanted. */
#include SOURCE
#undef main
int main(int argc, char** argv) {
  me = atoi(argv[1]), ranks = 3;
  const ferry_bootstrap bootstrap = {sizeof bootstrap, me, ranks, NULL, allgather, broadcast};
  const size_t bytes = 128 << 20;
  ferry_segment s;
  int64_t word = 1000;
  require(ferry_init_with(&bootstrap));
  require(ferry_alloc(me == 1 ? bytes + 8 : 0, NULL, &s));
  const ferry_address scratch = {s, 1, 0}, kept = {s, 1, bytes};
  if (me == 0) require(ferry_put(kept, &word, 8, NULL));
  require(ferry_barrier());
  if (me != 0) pause();
  dprintf(1, "ready\n");
  while (access("read", F_OK)) ferry_fill(scratch, bytes, FERRY_INT64, &word, NULL), ferry_fence(), usleep(1000);
  ferry_status status;
  while ((status = ferry_get(&word, kept, 8, NULL)) == FERRY_ERR_UNREACHABLE) continue;
  dprintf(1, "the get of a fenced word gave %s\n", ferry_status_name(status));
  pause();
}
END
ip link set lo up && cc -DSOURCE="\"$source\"" test.c $(pkg-config --cflags --libs ferry) -o test || exit 2
export FERRY_RANKS_PER_NODE=1 FERRY_PORT=7000 FERRY_MIRROR_WIDTH=1 FERRY_EXPEL=5s
FERRY_MEMORY=100MiB ./test 0 &>log-0 &
for rank in 1 2; do (ulimit ${1:+-S} -t 2 && exec ./test $rank) &>log-$rank & done
await() { timeout 60 sh -c "until grep -qs '$1' log-0; do sleep 0.05; done" || give_up; }
await ready
for agent in $(agent_at 7001) $(agent_at 7002); do # Until it is dead, or has used three seconds.
  while awk -v most=$((3 * $(getconf CLK_TCK))) '{exit $3 == "Z" || $14 + $15 > most}' /proc/$agent/stat 2>/dev/null; do
    [ $SECONDS -lt 120 ] && sleep 0.1 || give_up
  done
done
touch read
await "the get"
cat log-*
grep -q "gave FERRY_OK" log-0 && exit 0
grep -q "gave FERRY_ERR_LOST" log-0 && [ -z "$(agent_at 7001)$(agent_at 7002)" ] && exit 1
exit 2
