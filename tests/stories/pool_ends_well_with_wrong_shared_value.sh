#!/bin/bash
# A task passes over a failed get, shares the wrong value by a pointer or a file, and dies, alone or with its node.
# The pool must not vouch for its sum. With CONTROL=1 nobody dies.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >share.c <<'END'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>
int main(int argc, char** argv) {
  const ferry_alloc_options one_copy = {.size = sizeof one_copy, .unmirrored = 1};
  ferry_segment input, cache, sum;
  ferry_tasks pool;
  if (argc != 3 || ferry_init() || ferry_alloc(8, &one_copy, &input) || ferry_alloc(8, &one_copy, &cache) ||
      ferry_alloc(8, NULL, &sum))
    return 2;
  const int me = ferry_rank(), by_file = argv[1][0] == 'f', reader = by_file ? 2 : 0;
  int64_t value = 5, *cached = NULL;
  if (ferry_put((ferry_address){input, me, 0}, &value, 8, NULL)) return 2;
  if (me < 2 && ferry_pointer((ferry_address){cache, 0, 0}, (void**)&cached)) return 2;
  ferry_barrier();
  if (me >= 6) kill(0, SIGKILL); /* A node is a process group. */
  ferry_barrier();
  ferry_tasks_begin(10, &sum, 1, &pool);
  while (me != 1 && access("shared", F_OK)) usleep(10000);
  for (int64_t task; (me == 1 || me == reader) && ferry_tasks_next(pool, &task) == FERRY_OK && task >= 0;) {
    FILE* file;
    if (me == 1) {
      value = 0;
      ferry_get(&value, (ferry_address){input, 6, 0}, 8, NULL);
      *cached = value;
      file = fopen("cache", "w"), fwrite(&value, 8, 1, file), fclose(file), rename("cache", "shared");
      if (argv[2][0] != '-') kill(argv[2][0] == 'n' ? 0 : getpid(), SIGKILL);
    }
    if (by_file) file = fopen("shared", "r"), fread(&value, 8, 1, file), fclose(file);
    ferry_accumulate((ferry_address){sum, 2, 0}, by_file ? &value : cached, 8, FERRY_INT64, NULL, NULL);
  }
  dprintf(1, "the end gave %s\n", ferry_status_name(ferry_tasks_end(pool)));
  ferry_finalize();
}
END
compile share
for way in pointer:rank file:rank file:node; do
  ((CONTROL)) && death=- || death=${way#*:}
  rm -f shared
  timeout 80 ferry run --nodes 4 --ranks-per-node 2 --survive -- ./share "${way%:*}" "$death" >log 2>&1 </dev/null
  grep -q '^the end gave' log || broken "the job failed"
  ! grep '^the end gave' log | grep -qv FERRY_ERR_LOST || fail "$way: the pool vouches for a wrong sum"
done
