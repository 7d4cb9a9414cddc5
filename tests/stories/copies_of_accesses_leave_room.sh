#!/bin/bash
# A rank opens each of its 25 tiles of 8 MiB for writing, in a control group that has 200 MiB to spare. The private copies leave most of that
# room to the program and to repairs, so the later accesses are refused.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >test.c <<'END'
#include <ferry.h>
#include <stdio.h>
#include <stdlib.h>
enum { TILES = 25, MIB = 8 };
static int show_use(int mib) {
  char command[200];
  sprintf(command, "cd /sys/fs/cgroup && echo %d | tee a >b && mv a memory.current && mv b memory/memory.usage_in_bytes", mib << 20);
  return system(command);
}
int main(void) {
  ferry_address at = {0};
  char* tiles[TILES];
  int opened = 0;
  if (ferry_init() || ferry_alloc(TILES * MIB << 20, NULL, &at.segment)) return 2;
  for (; opened < TILES; ++opened, at.offset += MIB << 20) {
    if (show_use(728 + opened * MIB)) return 2;
    const ferry_status status = ferry_access_begin(at, MIB << 20, FERRY_WRITE, (void**)&tiles[opened]);
    if (status == FERRY_ERR_NO_MEMORY) break;
    if (status) return 2;
  }
  for (int i = 0; i < opened; ++i)
    if (ferry_access_end(tiles[i])) return 2;
  dprintf(1, "copies took %d MiB\n", opened * MIB);
  ferry_finalize();
}
END
compile test
in_control_group $((1 << 30))
timeout -s KILL 200 ferry run --nodes 1 -- ./test >log 2>&1 </dev/null || broken "the job failed"
(($(awk '/^copies took/ {print $3}' log) <= 100)) || fail "the copies have taken most of the room"
(($(awk '/^copies took/ {print $3}' log) >= 80)) || fail "an access was refused though there was room"
