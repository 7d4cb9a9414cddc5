#!/bin/bash
# A rank is stopped. After FERRY_GIVE_UP its agent names it, the barrier that waits for it ends with an error, be it the whole job's or a
# group's, and its memory stays. A rank that computes for as long is waited for, and so is one that is stopped along with all who wait for it.
# With CONTROL=1 no rank is stopped alone.
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >test.c <<'C'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

static ferry_status barrier(int is_group) {
  ferry_status status;
  do status = is_group ? ferry_barrier_group((int[]){0, 2}, 2) : ferry_barrier();
  while (status == FERRY_ERR_TIMEOUT);
  return status;
}

static void stop(int unused) { raise(SIGSTOP); }

int main(int argc, char** argv) {
  const int is_group = !strcmp(argv[1], "group"), stops = argv[2][0] == '0';
  ferry_segment s;
  if (ferry_init() || ferry_alloc(8, NULL, &s)) return 2;
  const int me = ferry_rank();
  int64_t word = 100 + me;
  while (ferry_put((ferry_address){s, me, 0}, &word, 8, NULL) == FERRY_ERR_UNREACHABLE) continue;
  if (barrier(0)) return 2;
  if (!strcmp(argv[1], "computing")) {
    if (me == 2) sleep(8);
  } else if (!strcmp(argv[1], "suspended")) {
    const pid_t rank = getpid();
    if (fork() == 0)
      for (sleep(10);; usleep(100000), kill(rank, SIGCONT))
        if (getppid() != rank) _exit(0);
    signal(SIGALRM, stop), ualarm(300000, 0);
    if (me == 2) sleep(1);
  } else if (me == 2 && stops) {
    raise(SIGSTOP);
  }
  if (is_group && me == 1)
    while (access("met", F_OK)) usleep(10000);
  const time_t began = time(NULL);
  const ferry_status status = is_group && me == 1 ? FERRY_OK : barrier(is_group);
  if (me == 0) dprintf(1, "it took %d s\n", (int)(time(NULL) - began));
  while (ferry_get(&word, (ferry_address){s, 2, 0}, 8, NULL) == FERRY_ERR_UNREACHABLE) continue;
  if (me == 0) dprintf(1, "%s, and the word is %d\n", ferry_status_name(status), (int)word);
  if (is_group) fclose(fopen("met", "w"));
  while (ferry_finalize() == FERRY_ERR_TIMEOUT) continue;
}
C
compile test
for scene in computing suspended whole group; do
  FERRY_TIMEOUT=2s FERRY_GIVE_UP=3s timeout -s KILL 80 ferry run --nodes 3 --survive -- ./test $scene "$CONTROL" >log-$scene 2>&1 </dev/null &
done
wait
for scene in computing suspended; do
  grep -q '^FERRY_OK, and the word is 102' log-$scene || fail "a $scene rank was not waited for"
done
((CONTROL)) && exit 0
for scene in whole group; do
  grep -q '^FERRY_ERR_RANKS_FAILED, and the word is 102' log-$scene || fail "the $scene barrier did not end"
  grep -q '^it took [0-9] s' log-$scene || fail "the $scene barrier took twice FERRY_TIMEOUT and FERRY_GIVE_UP"
  grep -q 'rank 2 .* is killed.*FERRY_GIVE_UP' log-$scene || fail "the rank was not named"
done
