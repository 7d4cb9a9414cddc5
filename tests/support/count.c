#include <ferry.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
/* PATH STEPS [FILE]: goes on from the save if there is one, works until FILE exists, and saves. */
int main(int argc, char** argv) {
  ferry_segment s;
  const ferry_saved* saved;
  int64_t step = 0;
  setvbuf(stdout, NULL, _IOLBF, 0);
  if (ferry_init()) return 2;
  if (ferry_saved_open(argv[1], FERRY_SAVED_OPTIONAL, &saved) ||
      (saved ? ferry_saved_restore(saved, 0, &s) : ferry_alloc(8, NULL, &s)))
    return puts(ferry_last_error()), ferry_finalize() != FERRY_OK;
  ferry_saved_close(saved);
  const ferry_address mine = {s, ferry_rank(), 0};
  if (ferry_get(&step, mine, 8, NULL)) return 2;
  if (ferry_rank() == 0) printf("found step %d\n", (int)step);
  while (argc > 3 && access(argv[3], F_OK)) usleep(10000);
  if (atoi(argv[2])) {
    step += atoi(argv[2]);
    if (ferry_put(mine, &step, 8, NULL)) return 2;
    const ferry_status status = ferry_save(s, argv[1]);
    if (ferry_rank() == 0) printf("save of step %d: %s\n", (int)step, status ? ferry_last_error() : "done");
  }
  return ferry_finalize() != FERRY_OK;
}
