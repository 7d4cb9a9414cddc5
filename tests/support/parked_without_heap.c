// Rank 1 finishes 40 tasks whose sums are parked, and dies. Unless CONTROL is 1, rank 0 lacks heap to read the copies,
// and with the argument `all` so does every survivor.
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/file.h>
#include <unistd.h>

static double terms[8192] = {1};
static _Thread_local int refusals;
void* __libc_malloc(size_t);
void* malloc(size_t bytes) {  // A parked copy is a little longer than its terms.
  return bytes > sizeof terms && bytes < sizeof terms + 256 && refusals-- > 0 ? NULL : __libc_malloc(bytes);
}

int main(int argc, char** argv) {
  ferry_segment sums;
  ferry_tasks pool;
  int64_t task;
  if (ferry_init()) return 2;
  const int me = ferry_rank(), life = fileno(fopen("life", "a"));
  int32_t slow_node = me == 3 ? getpgrp() : 0;
  if (me == 1) flock(life, LOCK_EX);
  if (ferry_allreduce(&slow_node, 1, FERRY_INT32, FERRY_MAX) || ferry_alloc(sizeof terms, NULL, &sums)) return 2;
  if (ferry_tasks_begin(41, &sums, 1, &pool)) return 2;
  if (me == 1) kill(-slow_node, SIGSTOP);
  if (me != 1) flock(life, LOCK_SH);
  const char* control = getenv("CONTROL");
  refusals = (me == 0 || (me != 1 && argc > 1 && argv[1][0] == 'a')) && !(control && *control == '1') ? 1000 : 0;
  while (ferry_tasks_next(pool, &task) == FERRY_OK && task >= 0) {
    if (me == 1 && task == 40) kill(-slow_node, SIGCONT), raise(SIGKILL);
    ferry_accumulate((ferry_address){sums, 3, 0}, terms, sizeof terms, FERRY_DOUBLE, NULL, NULL);
  }
  ferry_tasks_report report = {sizeof report};
  ferry_tasks_progress(pool, &report);
  ferry_tasks_end(pool);
  ferry_get(terms, (ferry_address){sums, 3, 0}, sizeof *terms, NULL);
  dprintf(1, "the sum is %g, with %d repeats\n", terms[0], (int)report.repeated);
  ferry_finalize();
}
