#!/bin/bash
# K30's rest. Rank 1 passes a malformed set to ferry_alloc_group, and is refused at once. Its agent must guess what that was for.
#   unrelated: it was for no call of rank 0. Rank 1 is then a timeout late for their group, and rank 0 gets FERRY_ERR_ARGUMENT.
#   whole: it was for a group of all the job's ranks, but does not name them all. Rank 0 waits in that call until rank 1
#   makes another collective.
# Cause: a refused call has no place in the order of a group's calls, and rounds of the whole job are not refused for it at all.
# Fix: none for the first; the journal says why. With the argument `control`, the sets are well formed.
dir=$(mktemp -d); trap 'rm -rf "$dir"' EXIT; cd "$dir" || exit 2
cat >test.c <<'END'
#include <ferry.h>
#include <stdio.h>
#include <string.h>
#include <unistd.h>
int main(int argc, char** argv) {
  const int pair[] = {0, 1}, twice[] = {0, 1, 1}, lone[] = {1, 1, 1}, is_whole = !strcmp(argv[1], "whole"), is_wrong = argc == 2;
  ferry_segment s;
  if (ferry_init()) return 2;
  if (ferry_rank() == 0) {
    const ferry_status status = ferry_alloc_group(pair, 2, 8, NULL, &s);
    fclose(fopen("returned", "w"));
    if (!is_whole) dprintf(1, "%s: rank 0's right call gave %s\n", status ? "DEFECT" : "RIGHT", ferry_status_name(status));
  } else if (ferry_rank() == 1) {
    if (is_wrong || is_whole) ferry_alloc_group(!is_wrong ? pair : is_whole ? lone : twice, 2 + is_wrong, 8, NULL, &s);
    sleep(5);
    const int waits = access("returned", F_OK) != 0;
    if (is_whole) dprintf(1, "%s: five timeouts later, rank 0 %s\n", waits ? "DEFECT" : "RIGHT", waits ? "still waits" : "has returned");
    if (!is_whole) ferry_alloc_group(pair, 2, 8, NULL, &s);
  }
  ferry_finalize();
}
END
cc test.c $(pkg-config --cflags --libs ferry) -o test || exit 2
for scene in 3:unrelated 2:whole; do
  rm -f returned
  FERRY_TIMEOUT=1s timeout -s KILL 13 ferry run --nodes "${scene%:*}" -- ./test "${scene#*:}" "$@" >>log 2>&1
done
grep DEFECT log && exit 1
[ "$(grep -c RIGHT log)" = 2 ] && grep RIGHT log && exit 0
cat log; exit 2
