#!/bin/bash
# A save's folder cannot be listed, since its disk gives ESTALE. The save gives FERRY_ERR_DISK with that cause, and the next one works.
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >test.c <<'END'
#include <dirent.h>
#include <dlfcn.h>
#include <errno.h>
#include <ferry.h>
#include <stdio.h>

static int is_stale;

DIR* fdopendir(int fd) {
  if (!is_stale) return ((DIR * (*)(int)) dlsym(RTLD_NEXT, "fdopendir"))(fd);
  if (is_stale == 1) errno = ESTALE;  // Otherwise as after a malloc that fails without a word.
  return NULL;
}

int main(void) {
  ferry_segment segment;
  if (ferry_init() || ferry_alloc(8, NULL, &segment) || ferry_save(segment, "save")) return 2;
  is_stale = 1;
  const ferry_status status = ferry_save(segment, "save");
  printf("%s %s\n", ferry_status_name(status), ferry_last_error());
  is_stale = 2, errno = 0;
  if (ferry_save(segment, "save") != FERRY_ERR_NO_MEMORY) return 1;
  is_stale = 0;
  return status != FERRY_ERR_DISK || ferry_save(segment, "save") || ferry_finalize();
}
END
compile test
timeout -s KILL 60 ferry run --nodes 2 -- ./test &>log </dev/null || fail "an error of the disk passes for something else"
grep -q 'Stale file handle' log || fail "the cause is not named"
