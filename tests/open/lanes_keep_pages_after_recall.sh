#!/bin/bash
# Each lane of a node has just served one block again and again, and has taken 2 MiB for copies of it. An allocation then lacks
# room, recalls the surplus, and is refused. The node still has those pages, which go only later. With CONTROL=1 the blocks are small.
# Cause: a lane gives its page back only if it sees the recall, and the first that has nothing else to give ends that.
# See journal/bugs/lanes_keep_pages_after_recall.md.
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
in_control_group $((1 << 30))
cat >test.cpp <<'END'
#include <unistd.h>
#include "scene.h"
static char block[64 << 10];
int main() {
  join();
  ferry_segment blocks, large;
  OK(ferry_alloc(sizeof block, &kUnmirrored, &blocks));
  const std::size_t bytes = *getenv("CONTROL") == '1' ? 8 : sizeof block;
  for (int rank = 0; me == 8 && rank < 8; ++rank)
    for (int gets = 0; gets < 20; ++gets) OK(ferry_get(block, {blocks, rank, 0}, bytes, nullptr));
  OK(ferry_barrier());
  if (me == 0) {
    REQUIRE(ferry_alloc_group(&me, 1, 1024 * MiB, &kUnmirrored, &large) == FERRY_ERR_NO_MEMORY);
    const long refused_with = node_memory() / MiB;
    sleep(4);
    dprintf(1, "kept %ld MiB\n", refused_with - long(node_memory() / MiB));
  }
  ferry_finalize();
}
END
read -ra flags < <(pkg-config --cflags --libs ferry)
c++ -std=c++20 -I "$support/../limits" test.cpp "${flags[@]}" -o test || broken "the program does not compile"
export FERRY_MEMORY=2GiB FERRY_LANES=8 FERRY_DIRECT_GETS=0 FERRY_TIMEOUT=60s FERRY_LEASE=60s FERRY_EXPEL=10min
for _ in 1 2 3; do # It is a race.
  timeout -s KILL 70 ferry run --nodes 2 --ranks-per-node 8 -- ./test &>log </dev/null || broken "the job failed"
  (($(awk '/^kept/ {print $2}' log) < 2)) || fail "the recall has left the lanes their pages"
done
