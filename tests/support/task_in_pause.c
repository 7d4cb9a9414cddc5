/* task_in_pause SECONDS: a task gets unmirrored memory of a node that is paused until the get returns, or for so long.
 */
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static pid_t paused;
static void wake(int unused) {
  (void)unused;
  kill(-paused, SIGCONT);
}
int main(int argc, char** argv) {
  const ferry_alloc_options once = {.size = sizeof once, .unmirrored = 1};
  ferry_segment s;
  ferry_tasks pool;
  int64_t task, word;
  paused = getpgrp();
  if (argc != 2 || ferry_init() || ferry_alloc(sizeof word, &once, &s) || ferry_broadcast(&paused, sizeof paused, 1))
    return 2;
  if (ferry_tasks_begin(1, NULL, 0, &pool)) return 2;
  if (*getenv("CONTROL") == '1') ferry_tasks_unwatch(pool);
  while (ferry_rank() == 0 && ferry_tasks_next(pool, &task) == FERRY_OK && task >= 0) {
    kill(-paused, SIGSTOP), sleep(1);
    signal(SIGALRM, wake), alarm(strtol(argv[1], NULL, 10));
    dprintf(1, "the get gave %s\n", ferry_status_name(ferry_get(&word, (ferry_address){s, 1, 0}, sizeof word, NULL)));
    alarm(0), wake(0);
  }
  while (ferry_tasks_end(pool) == FERRY_ERR_TIMEOUT) continue;
  ferry_finalize();
}
