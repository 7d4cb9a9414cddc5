/* gives_back exit|_exit: whoever gets the only task gives it back, unless CONTROL is 1, and ends in that way. */
#include <ferry.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <unistd.h>

int main(int argc, char** argv) {
  ferry_tasks pool;
  int64_t task;
  if (argc != 2 || ferry_init() || ferry_tasks_begin(1, NULL, 0, &pool)) return 2;
  if (ferry_tasks_next(pool, &task) == FERRY_OK && task >= 0) {
    dprintf(1, "the bad task runs\n");
    const char* control = getenv("CONTROL");
    if (control == NULL || strcmp(control, "1") != 0) ferry_tasks_give_back(pool);
    if (strcmp(argv[1], "_exit") == 0) _exit(1);
    exit(1);
  }
  dprintf(1, "the end gave %s\n", ferry_status_name(ferry_tasks_end(pool)));
  ferry_finalize();
}
