#!/bin/bash
# A rank stores 40 in four words through a write access, adds 2 to three of them, fences, and dies in the access.
# An atomic has given 40, so its word stays 42, even if the rank stores there again. An accumulate counts once, and without the store.
# The store that nothing has met is undone. The access is to the rank's own part, and then to another node's.
dir=$(mktemp -d); trap 'rm -rf "$dir"' EXIT; cd "$dir" || exit 2
cat >test.c <<'END'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
enum { kOnlyStored, kAtomic, kStoredAgain, kAccumulated, kWords };
int main(int argc, char** argv) {
  ferry_segment s;
  int64_t words[kWords], old[2], two = 2, *mine;
  if (argc != 2 || ferry_init() || ferry_alloc(sizeof words, NULL, &s)) return 2;
  ferry_address at[kWords];
  for (int i = 0; i < kWords; ++i) at[i] = (ferry_address){s, atoi(argv[1]), i * sizeof *words};
  if (ferry_rank() == 1) {
    if (ferry_access_begin(at[0], sizeof words, FERRY_WRITE, (void**)&mine)) return 2;
    for (int i = 0; i < kWords; ++i) mine[i] = 40;
    if (ferry_fetch_add(at[kAtomic], FERRY_INT64, 2, &old[0], NULL)) return 2;
    if (ferry_fetch_add(at[kStoredAgain], FERRY_INT64, 2, &old[1], NULL)) return 2;
    mine[kStoredAgain] = 7;
    if (ferry_accumulate(at[kAccumulated], &two, sizeof two, FERRY_INT64, NULL, NULL) || ferry_fence()) return 2;
    dprintf(1, "old values %ld %ld\n", old[0], old[1]), raise(SIGKILL);
  }
  if (ferry_barrier() != FERRY_ERR_RANKS_FAILED || ferry_get(words, at[0], sizeof words, NULL)) return 2;
  dprintf(1, "words %ld %ld %ld %ld\n", words[0], words[1], words[2], words[3]);
  ferry_finalize();
}
END
# shellcheck disable=SC2046  # Each flag is a word.
cc test.c $(pkg-config --cflags --libs ferry) -o test || exit 2
for owner in 1 0; do
  timeout -s KILL 60 ferry run --nodes 2 --survive -- ./test $owner 2>&1 | tee log
  grep -q 'old values 40 40$' log && grep -q 'words 0 42 42 2$' log || exit 1
done
