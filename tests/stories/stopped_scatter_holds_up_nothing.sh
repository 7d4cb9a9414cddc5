#!/bin/bash
# Rank 0 keeps writing to three words of its unmirrored memory, by scatters and by vectors, and is stopped again and
# again. Another rank's gets of words between them, near or far, are answered meanwhile.
source "$(dirname "$0")/../support/scene.sh"
in_own_folder
cat >test.c <<'EOF'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>
enum { kBytes = 16 << 20, kCount = 8000 };
static int ranks[kCount];
static size_t offsets[kCount];
static double terms[kCount];
static ferry_piece pieces[kCount];
int main(void) {
  const ferry_alloc_options options = {.size = sizeof options, .unmirrored = 1};
  ferry_segment s;
  int writer = getpid(), failed = 0;
  if (ferry_init() || ferry_alloc(kBytes, &options, &s) || ferry_broadcast(&writer, sizeof writer, 0)) return 2;
  for (int i = 0; i < kCount; ++i) {
    offsets[i] = (size_t[]){0, 4096, kBytes - 8}[i % 3];
    pieces[i] = (ferry_piece){.local = &terms[i], .offset = i % 2 * 4096, .bytes = 8};
  }
  const ferry_addresses all = {s, ranks, offsets, kCount};
  while (ferry_rank() == 0 && access("over", F_OK))
    if (ferry_scatter_accumulate(all, terms, FERRY_DOUBLE, NULL) || ferry_scatter(all, terms, 8) ||
        ferry_put_vector((ferry_address){s, 0, 0}, pieces, kCount, NULL))
      return 2;
  for (int stops = 0; ferry_rank() == 1 && stops < 200 && !failed; ++stops) {
    double word;
    kill(writer, SIGSTOP), usleep(3000);
    failed = ferry_get(&word, (ferry_address){s, 0, stops % 2 ? 2048 : kBytes / 2}, 8, NULL);
    kill(writer, SIGCONT), usleep(3000);
  }
  if (ferry_rank() == 1) dprintf(1, "the last get gave %s\n", ferry_status_name(failed));
  fclose(fopen("over", "w"));
  return ferry_finalize();
}
EOF
compile test
for shape in --nodes --ranks-per-node; do
  rm -f over
  timeout -s KILL 100 ferry run "$shape" 2 -- ./test >log 2>&1 </dev/null || broken "the job failed"
  grep -q 'gave FERRY_OK' log || fail "a get of bytes that nobody writes waited for the stopped rank"
done
