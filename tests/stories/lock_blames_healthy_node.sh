#!/bin/bash
# A lock has waited for a held mutex for most of a short FERRY_TIMEOUT, when the mutex's node stops answering.
# The node gets a whole second before the lock blames it. A slow machine can only lengthen that.
source "$(dirname "$0")/../support/scene.sh"
in_own_namespaces "$@"
cat >test.c <<'C'
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <time.h>
#include <unistd.h>

static pid_t node;  // A node is a process group.
static void stop_node(int number) { kill(-node, SIGSTOP); }
static long milliseconds(void) {
  struct timespec now;
  clock_gettime(CLOCK_MONOTONIC, &now);
  return now.tv_sec * 1000 + now.tv_nsec / 1000000;
}
#define PATIENTLY(call) \
  for (ferry_status status; (status = call) == FERRY_ERR_TIMEOUT || status == FERRY_ERR_UNREACHABLE;)

int main(void) {
  const ferry_alloc_options once = {.size = sizeof once, .unmirrored = 1};
  ferry_segment s;
  int64_t word;
  node = getpgrp();
  if (ferry_init()) return 2;
  PATIENTLY(ferry_alloc(8, &once, &s));
  const ferry_address mutex = {s, 1, 0};
  if (ferry_rank() == 1) PATIENTLY(ferry_lock(mutex));
  PATIENTLY(ferry_broadcast(&node, sizeof node, 1));
  signal(SIGALRM, stop_node);
  // The scene is missed if the stop comes after the last attempt, or if the node was already late before it.
  for (int scene = 0; ferry_rank() == 0 && scene < 20; ++scene) {
    PATIENTLY(ferry_get(&word, mutex, 8, NULL));
    const long began = milliseconds();
    ualarm(700000, 0);
    const int blames_node = ferry_lock(mutex) == FERRY_ERR_UNREACHABLE && !strstr(ferry_last_error(), "still holds");
    const long silence = milliseconds() - began - 700;
    ualarm(0, 0), kill(-node, SIGCONT);
    if (blames_node) dprintf(1, "the node had %ld ms: %s\n", silence, silence < 900 ? "too little" : "enough");
    if (blames_node && silence >= 900) break;
  }
  PATIENTLY(ferry_finalize());
}
C
compile test
FERRY_TIMEOUT=1s FERRY_LEASE=1min FERRY_EXPEL=10min timeout -s KILL 120 ferry run --nodes 2 --survive -- ./test >log 2>&1 </dev/null
grep -q '^the node had' log || broken "the node was never stopped in time"
grep -q ': enough$' log || fail "the lock blamed a node that had no time to answer"
