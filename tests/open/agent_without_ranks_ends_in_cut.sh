#!/bin/bash
# Without a launcher, two of three nodes are cut off, and their ranks end meanwhile. The cut lasts ten times FERRY_EXPEL
# longer. Both agents end, though no node has crashed, and with them both copies of fenced data. Breaks "cutting off a
# node may cost time, but never a right answer".
# Cause: agent/orphan_detector.cpp cannot tell this from a job that MPI has ended because node 0 lost power.
# Fix: none that also lets such agents end with their job. With the argument `control`, the ranks end before the cut.
[ -n "$INSIDE" ] || { unshare --map-root-user --net true || exit 2; INSIDE=1 exec unshare --map-root-user --net "$0" "$@"; }
ip link set lo up && nft add table ip cut || exit 2
agents() { ss -Htlnp 'sport >= :7000 and sport <= :7002' | grep -o 'pid=[0-9]*' | cut -d= -f2; }
dir=$(mktemp -d); trap 'kill -9 $(jobs -pr) $(agents) 2>/dev/null; rm -rf "$dir"' EXIT; cd "$dir" || exit 2
cat >test.c <<'END'
#include <ferry.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>
static int me, step;
static void await(const char* name) {
  while (access(name, F_OK)) usleep(1000);
}
static int allgather(void* context, const void* mine, void* all, size_t bytes) {
  char draft[32], name[32];
  sprintf(draft, "draft-%d", me), sprintf(name, "%d-%d", ++step, me);
  FILE* file = fopen(draft, "w");
  fwrite(mine, 1, bytes, file), fclose(file), rename(draft, name);
  for (int rank = 0; rank < 3; ++rank) {
    sprintf(name, "%d-%d", step, rank), await(name), file = fopen(name, "r");
    if (fread((char*)all + rank * bytes, 1, bytes, file) != bytes) abort();
    fclose(file);
  }
  return 0;
}
static int broadcast(void* context, void* data, size_t bytes, int root) {
  char all[3][bytes];
  allgather(context, data, all, bytes), memcpy(data, all[root], bytes);
  return 0;
}
int main(int argc, char** argv) {
  int value = me = atoi(argv[1]);
  const ferry_bootstrap bootstrap = {sizeof bootstrap, me, 3, NULL, allgather, broadcast};
  ferry_segment segment;
  if (ferry_init_with(&bootstrap) || ferry_alloc(sizeof value, NULL, &segment)) return 2;
  if (ferry_put((ferry_address){segment, me, 0}, &value, sizeof value, NULL) || ferry_barrier()) return 2;
  dprintf(1, "ready\n");
  await(me == 0 ? "read" : "end");
  for (int rank = 0; me == 0 && rank < 3; ++rank) {
    const ferry_status status = ferry_get(&value, (ferry_address){segment, rank, 0}, sizeof value, NULL);
    if (status == FERRY_OK && value == rank) continue;
    dprintf(1, "DEFECT: rank %d's fenced data gives %s\n", rank, ferry_status_name(status));
    _exit(0);
  }
  if (me == 0) dprintf(1, "RIGHT: all fenced data is there\n");
  _exit(0);
}
END
cc test.c $(pkg-config --cflags --libs ferry) -o test || exit 2
export FERRY_LEASE=500ms FERRY_EXPEL=1s FERRY_TIMEOUT=20s FERRY_RANKS_PER_NODE=1 FERRY_PORT=7000
await() { timeout 30 sh -c "until grep -qsE '$2' log$1; do sleep 0.05; done" || { cat log*; exit 2; }; }
for rank in 0 1 2; do ./test $rank &>log$rank & done
for rank in 0 1 2; do await $rank ready; done
[ "$1" = control ] && touch end
sleep 2 # The agents have answered each other.
nft 'add chain ip cut input { type filter hook input priority 0; }; add rule ip cut input drop' || exit 2
touch end
sleep 14
nft delete table ip cut
touch read
await 0 'DEFECT|RIGHT'
grep -h -m1 DEFECT log0 && exit 1
grep -h -m1 RIGHT log0
