// An exact sum leaves its range, unless CONTROL is 1. All ranks are then killed, and their heirs say what they get.
//   unfenced  It is rounded at its home, and its writer makes no fence.
//   replaced  The end of a phase rounds it and says so. The program then puts 7 there, and fences.
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

enum { kElements = 8192, kAdds = 101 };
static double all[kElements];

static void fill(double value) {
  for (int i = 0; i < kElements; ++i) all[i] = value;
}

int main(int argc, char** argv) {
  const char* control = getenv("CONTROL");
  const int has_phase = argc > 1 && argv[1][0] == 'r';
  const long total = (1L << 53) + (control && control[0] == '1' ? -1 : 1);
  const double before = (double)(total - 3L * kAdds);
  pid_t mine = getpid(), pids[3];
  ferry_segment sums;
  const ferry_saved* saved;
  const ferry_alloc_options options = {.size = sizeof options, .sums = FERRY_SUMS_EXACT, .quantum = 1};
  if (ferry_init()) return 2;
  const ferry_status caught_up = ferry_catch_up(NULL, &saved);
  if (saved ? ferry_saved_restore(saved, 0, &sums) : ferry_alloc(sizeof all, &options, &sums)) return 2;
  const ferry_address home = {sums, 0, 0};
  if (saved) {
    const ferry_status got = ferry_get(all, home, 8, NULL);
    dprintf(1, "an heir gets %s, %s, %.0f\n", ferry_status_name(caught_up), ferry_status_name(got), all[0]);
    return 0;
  }

  fill(before);
  if (ferry_put(home, all, sizeof all, NULL) || ferry_allgather(&mine, pids, sizeof mine)) return 2;
  if (ferry_admit(&sums, 1, NULL, 0)) return 2;
  if (has_phase) {
    fill(1);
    ferry_accumulate_begin(sums);
    for (int i = 0; i < kAdds; ++i) ferry_accumulate(home, all, sizeof all, FERRY_DOUBLE, NULL, NULL);
    ferry_accumulate_end(sums);
    if (ferry_put(home, &(double){7}, 8, NULL) || ferry_barrier()) return 2;
  } else {
    if (ferry_rank() == 1) ferry_accumulate(home, &(double){3 * kAdds}, 8, FERRY_DOUBLE, NULL, NULL);
    while (ferry_rank() == 0 && !ferry_get(all, home, 8, NULL) && all[0] == before) usleep(1000);
  }
  for (int rank = 2; ferry_rank() == 0 && rank >= 0; --rank) kill(pids[rank], SIGKILL);
  for (;;) pause();
}
