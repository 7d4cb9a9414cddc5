#!/bin/bash
# A job fails to read some of another job's save. Then another read succeeds: a shorter one from the same place, or one
# that had failed too. The job must not replace the save until each of its failed reads has succeeded.
source "$(dirname "$0")/../support/scene.sh"
in_own_folder
cat >test.c <<'END'
#include <ferry.h>
#include <stdio.h>
#include <stdlib.h>
#define EXPECT(call, status) if ((call) != (status)) return dprintf(1, "WRONG in line %d\n", __LINE__), 1
static char data[1 << 20];
static ferry_status replace(void) { return ferry_save_all(NULL, 0, "new", 3, "path"); }
int main(int argc, char** argv) {
  ferry_segment two[2];
  const ferry_saved* saved;
  if (ferry_init()) return 2;
  if (argv[argc - 1][0] == 'f')
    return ferry_alloc(sizeof data, NULL, &two[0]) || ferry_alloc(8, NULL, &two[1]) ||
           ferry_save_all(two, 2, NULL, 0, "path") || ferry_finalize();
  if (ferry_saved_open("path", 0, &saved)) return 2;
  if (argv[argc - 1][0] == 's') {
    if (system("echo late | dd of=path/save-1/rank-0 bs=1 seek=900000 conv=notrunc")) return 2;
    EXPECT(ferry_saved_read(saved, 0, 0, 0, data, sizeof data), FERRY_ERR_DISK);
    EXPECT(ferry_saved_read(saved, 0, 0, 0, data, 8), FERRY_OK);
    if (system("cp part path/save-1/rank-0")) return 2;
  } else {
    if (remove("path/save-1/rank-0")) return 2;
    EXPECT(ferry_saved_read(saved, 1, 0, 0, data, 8), FERRY_ERR_DISK);
    EXPECT(ferry_saved_read(saved, 0, 0, 0, data, sizeof data), FERRY_ERR_DISK);
    if (system("cp part path/save-1/rank-0")) return 2;
    EXPECT(ferry_saved_read(saved, 1, 0, 0, data, 8), FERRY_OK);
  }
  EXPECT(replace(), FERRY_ERR_DISK);
  EXPECT(ferry_saved_read(saved, 0, 0, 0, data, sizeof data), FERRY_OK);
  EXPECT(replace(), FERRY_OK);
  ferry_saved_close(saved);
  return ferry_finalize();
}
END
compile test
run() { timeout -s KILL 100 ferry run --nodes 1 -- ./test "$1" >log 2>&1 </dev/null; }
for read in shorter other; do
  rm -rf path
  { run first && cp path/save-1/rank-0 part; } || broken "no save"
  run "$read" || fail "the $read read was taken for the one that had failed"
done
