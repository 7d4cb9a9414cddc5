/* dies_in_admit MIB: three entry points have 24 MiB of state, and a fourth has MIB. Every rank is killed as soon as the
 * first MiB of that one's record has gone to its mirror. An heir prints a word that was fenced before them all. */
#include <ferry.h>
#include <pthread.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>

static char state[48 << 20];

static uint64_t traffic(void) {
  ferry_counters counters = {.size = sizeof counters};
  ferry_node_counters(&counters);
  return counters.bytes_sent + counters.bytes_received;
}

static void* die_in_traffic(void* before) {
  while (traffic() < *(const uint64_t*)before + (1 << 20)) continue;
  raise(SIGKILL);
  return NULL;
}

int main(int argc, char** argv) {
  ferry_segment segment;
  const ferry_saved* saved = NULL;
  int64_t word = 0;
  if (argc != 2 || ferry_init() || ferry_catch_up(NULL, &saved)) return 2;
  if (saved ? ferry_saved_restore(saved, 0, &segment) : ferry_alloc(sizeof word, NULL, &segment)) return 2;
  const ferry_address at = {segment, 0, 0};
  if (saved) return ferry_get(&word, at, sizeof word, NULL) || printf("an heir has %ld\n", (long)word) < 0;

  word = 42;
  if (ferry_put(at, &word, sizeof word, NULL)) return 2;
  for (int step = 0; step < 3; ++step)
    if (ferry_admit(&segment, 1, state, 24 << 20)) return 2;
  memset(state, 1, sizeof state);
  uint64_t before = traffic();
  pthread_t killer;
  if (dprintf(1, "fenced\n") < 0 || pthread_create(&killer, NULL, die_in_traffic, &before)) return 2;
  ferry_admit(&segment, 1, state, strtoul(argv[1], NULL, 10) << 20);
  return raise(SIGKILL);
}
