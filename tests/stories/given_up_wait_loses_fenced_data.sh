#!/bin/bash
# The launcher, which keeps the event log, is stopped, and one of two ranks dies. The other's ferry_free ends after
# FERRY_GIVE_UP, so no rank is left in the job. It can still read all that was fenced, by every kind of get.
# It can neither write, nor read the segment that others might have freed.
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >test.c <<'C'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>

static void await(const char* file) {
  while (access(file, F_OK)) usleep(20000);
}
#define TELL(what, call)                                         \
  do {                                                           \
    ferry_status status;                                         \
    word = 0;                                                    \
    while ((status = call) == FERRY_ERR_UNREACHABLE) {}          \
    dprintf(1, what ": %s, %ld\n", ferry_status_name(status), word); \
  } while (0)

int main(void) {
  ferry_segment kept, freed;
  ferry_request request;
  int64_t word = 42;
  if (ferry_init() || ferry_alloc(8, NULL, &kept) || ferry_alloc(8, NULL, &freed)) return 2;
  const ferry_address here = {kept, 0, 0}, there = {kept, 1, 0}, gone = {freed, 0, 0};
  if (ferry_put(ferry_rank() ? here : there, &word, 8, NULL) || ferry_barrier()) return 2;
  dprintf(1, "ready\n"), await("go");
  if (ferry_rank() == 1) raise(SIGKILL);
  TELL("free", ferry_free(freed));
  await("healed");
  const ferry_piece piece = {.local = &word, .bytes = 8};
  const ferry_addresses one = {.segment = kept, .count = 1, .ranks = (int[]){1}, .offsets = (size_t[]){0}};
  TELL("put", ferry_put(here, &word, 8, NULL));
  TELL("read", ferry_get(&word, here, 8, NULL));
  TELL("read", ferry_get(&word, there, 8, &request));
  TELL("read", ferry_get_vector(there, &piece, 1, NULL));
  TELL("read", ferry_gather(&word, one, 8));
  TELL("freed", ferry_get(&word, gone, 8, NULL));
  TELL("wait", ferry_wait(&request));
  ferry_finalize();
}
C
compile test
FERRY_GIVE_UP=1s FERRY_EXPEL=4s ferry run --nodes 2 --survive -- ./test >log 2>&1 </dev/null &
launcher=$!
await 90 "((\$(grep -sc '^ready' log) == 2))" || broken "the job did not start"
kill -STOP $launcher
await 30 "! grep -h ^State /proc/$launcher/task/*/status | grep -qv stopped" || broken "the launcher did not stop"
touch go
await 90 "grep -q '^free: FERRY_ERR_EXPELLED' log" || fail "the wait has not ended"
kill -CONT $launcher
touch healed
await 60 "grep -q '^wait: ' log" || fail "the reads have not ended"
(($(grep -c '^read: FERRY_OK, 42' log) == 4)) && grep -q '^wait: FERRY_OK' log || fail "fenced data is out of reach"
(($(grep -cE '^(put|freed): FERRY_ERR_EXPELLED' log) == 2)) || fail "the rank went on, out of step"
