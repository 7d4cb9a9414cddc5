#!/bin/bash
# A rank polls for a signal in its own memory, where gets ask the mirror, as they do between machines. It stops polling once the
# signal is mirrored. What counts is the processor time that it uses after that, in the best of several tries.
# shellcheck source=tests/support/scene.sh
source "$(dirname "$0")/../support/scene.sh"
in_own_folder
cat >program.c <<'END'
#include <ferry.h>
#include <stdio.h>
#include <time.h>
#include <unistd.h>
int main(void) {
  ferry_address word = {0};
  int64_t signal = 0;
  int waiter = getpid();
  clockid_t waiters_clock;
  if (ferry_init() || ferry_alloc(8, NULL, &word.segment) || ferry_broadcast(&waiter, sizeof waiter, 0) ||
      clock_getcpuclockid(waiter, &waiters_clock))
    return 2;
  const int sends = ferry_rank() == 1, pair[] = {0, 1};
  for (int try = 0, prompt = 0; ferry_rank() < 2 && try < 15 && prompt < 30; ++try) {
    prompt = 0;
    for (int i = 0; i < 40; ++i) {
      struct timespec used;
      ++signal;
      if (sends) usleep(400);
      if (sends ? ferry_put(word, &signal, 8, NULL) || ferry_fence()
                : ferry_wait_until(word, FERRY_INT64, FERRY_EQ, signal, 1, 60, NULL))
        return 2;
      clock_gettime(waiters_clock, &used);
      int64_t late = (sends ? -1 : 1) * (used.tv_sec * 1000000 + used.tv_nsec / 1000);
      if (ferry_allreduce_group(pair, 2, &late, 1, FERRY_INT64, FERRY_SUM)) return 2;
      prompt += late < 1200;
    }
    if (sends && prompt >= 30) printf("prompt in try %d\n", try);
  }
  return ferry_finalize();
}
END
compile program
FERRY_TRUST_CLOCK=off FERRY_SPIN=20ms timeout 200 ferry run --nodes 2 --ranks-per-node 2 -- ./program >log 2>&1 ||
  broken "the job failed"
grep prompt log || fail "the rank polls on after its signal has come"
