#!/bin/bash
# Two groups save to one path. The first has made its folder but not its first file, when the second begins and looks for other
# saves. The second goes on once the first has returned. No save that is confirmed may be lost.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_folder
cat >test.c <<'END'
#define _GNU_SOURCE
#include <fcntl.h>
#include <ferry.h>
#include <stdarg.h>
#include <stdio.h>
#include <string.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
static int me = -1;
static void await(const char* sign) {
  while (access(sign, F_OK)) usleep(10000);
}
/* A disk that is slow at just two moments. */
int openat(int folder, const char* name, int flags, ...) {
  va_list rest;
  va_start(rest, flags);
  const int mode = flags & O_CREAT ? va_arg(rest, int) : 0;
  va_end(rest);
  if (me == 0 && mode && strstr(name, "ferry-1.begun")) mkdir("first-has-begun", 0700), await("second-has-looked");
  if (me == 1 && mode && strstr(name, "rank-1")) mkdir("second-has-looked", 0700), await("first-has-returned");
  return (int)syscall(SYS_openat, folder, name, flags, mode);
}
int main(void) {
  ferry_segment mine;
  if (ferry_init()) return 2;
  me = ferry_rank();
  if (ferry_alloc_group(&me, 1, 8, NULL, &mine)) return 2;
  if (me == 1) await("first-has-begun");
  dprintf(1, "the save gave %s\n", ferry_status_name(ferry_save(mine, "checkpoint")));
  if (me == 0) mkdir("first-has-returned", 0700);
  return ferry_finalize();
}
END
compile test
timeout -s KILL 120 ferry run --nodes 2 -- ./test >log 2>&1 </dev/null || broken "the job failed"
[[ $(grep -c 'gave FERRY_OK' log) == 1 && $(grep -c 'gave FERRY_ERR_DISK' log) == 1 ]] || fail "not just one save was confirmed"
