// Two ranks fence a word each, and begin a pool. Once the file `paused` exists, each gets the other's word and says
// what that gave. After `resumed`, they end the pool and read the word again. With CONTROL=1 they are unwatched.
#include <ferry.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

int main(void) {
  ferry_address word = {0};
  ferry_tasks pool;
  int64_t value = 42;
  const char* control = getenv("CONTROL");
  if (ferry_init() || ferry_alloc(8, NULL, &word.segment)) return 2;
  word.rank = 1 - ferry_rank();
  if (ferry_put(word, &value, 8, NULL) || ferry_tasks_begin(2, NULL, 0, &pool)) return 2;
  if (control && *control == '1' && ferry_tasks_unwatch(pool)) return 2;
  dprintf(1, "ready beside agent %d\n", getpgrp());
  while (access("paused", F_OK)) usleep(1000);
  dprintf(1, "the get gave %s\n", ferry_status_name(ferry_get(&value, word, 8, NULL)));
  while (access("resumed", F_OK)) usleep(1000);
  const ferry_status end = ferry_tasks_end(pool);
  value = 0;
  while (ferry_get(&value, word, 8, NULL) == FERRY_ERR_UNREACHABLE) continue;
  dprintf(1, "a rank has outlived the pause, with %s and %d\n", ferry_status_name(end), (int)value);
  ferry_finalize();
}
