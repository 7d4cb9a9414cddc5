/* admits FILE
 *
 * Runs pools that newcomers may join, until FILE exists, and checks that each task has counted once. It then exits with
 * $STATUS. With $CRASH it dies at the `start`, or at its first `task`. */
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

enum { kTasks = 64 };

static int succeeded(ferry_status status) {
  if (status == FERRY_OK || status == FERRY_ERR_UNPROTECTED) return 1;
  if (status == FERRY_ERR_RANKS_FAILED) return 0;
  printf("gives up: %s: %s\n", ferry_status_name(status), ferry_last_error());
  exit(7);
}

/* Evaluates to whether no rank has failed. */
#define PATIENTLY(call)                                      \
  __extension__({                                            \
    ferry_status status;                                     \
    while ((status = (call)) == FERRY_ERR_TIMEOUT) continue; \
    succeeded(status);                                       \
  })

static void may_crash_at(const char* place) {
  const char* wanted = getenv("CRASH");
  if (wanted && strcmp(wanted, place) == 0) raise(SIGKILL);
}

static void run_pool(ferry_segment counts, int64_t owners) {
  static int has_worked;
  const int64_t one = 1;
  ferry_tasks pool;
  int64_t task;
  PATIENTLY(ferry_tasks_begin(kTasks, &counts, 1, &pool));
  while (PATIENTLY(ferry_tasks_next(pool, &task)), task >= 0) {
    may_crash_at("task");
    if (!has_worked++) printf("rank %d of %d works as %d\n", ferry_rank(), ferry_size(), getpid());
    usleep(10000);
    const ferry_address count = {counts, (int)(task % owners), 0};
    succeeded(ferry_accumulate(count, &one, sizeof one, FERRY_INT64, NULL, NULL));
  }
  PATIENTLY(ferry_tasks_end(pool));
}

int main(int argc, char** argv) {
  if (argc < 2) return 2;
  setvbuf(stdout, NULL, _IOLBF, 0);
  may_crash_at("start");
  succeeded(ferry_init());
  const ferry_saved* saved;
  ferry_segment counts;
  struct State {
    int64_t step, owners; /* Ranks whose machines come late have no parts. */
  } state = {0, 0};
  int64_t sum = 0;
  PATIENTLY(ferry_declare_inputs(NULL, 0));
  PATIENTLY(ferry_catch_up(NULL, &saved));
  PATIENTLY(saved ? ferry_saved_restore(saved, 0, &counts) : ferry_alloc(sizeof sum, NULL, &counts));
  if (saved) state = *(const struct State*)saved->state;
  while (!saved && state.owners < ferry_size() && !ferry_rank_failed((int)state.owners)) ++state.owners;
  ferry_saved_close(saved);

  for (int64_t done = 0; !done; ++state.step) {
    PATIENTLY(ferry_admit(&counts, 1, &state, sizeof state));
    run_pool(counts, state.owners);
    done = access(argv[1], F_OK) == 0;
    while (!PATIENTLY(ferry_allreduce(&done, 1, FERRY_INT64, FERRY_MAX))) continue;
  }
  const int rank = ferry_rank();
  for (int owner = 0; owner < state.owners; ++owner) {
    int64_t count;
    PATIENTLY(ferry_get(&count, (ferry_address){counts, owner, 0}, sizeof count, NULL));
    sum += count;
  }
  PATIENTLY(ferry_finalize());
  printf("rank %d finds the sum %s\n", rank, sum == state.step * kTasks ? "right" : "wrong");
  const char* status = getenv("STATUS");
  return sum != state.step * kTasks ? 8 : status ? (int)strtol(status, NULL, 10) : 0;
}
