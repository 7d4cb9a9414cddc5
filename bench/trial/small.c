/* small gets: every rank makes blocking gets of 1 KiB from other nodes. small N: allocates N MiB. small 0: tiny ones. */
#include <ferry.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>
static double now(void) { struct timespec t; clock_gettime(CLOCK_MONOTONIC, &t); return t.tv_sec + t.tv_nsec / 1e9; }
int main(int argc, char** argv) {
  ferry_segment s; char b[1024]; long n = 0;
  if (ferry_init() || ferry_alloc(1 << 20, NULL, &s)) return 1;
  srand(ferry_rank()); ferry_barrier();
  double t = now();
  if (argv[1][0] == 'g') {
    for (double at = t; at < t + 1.3; at = now()) {
      int r = rand() % ferry_size();
      if (ferry_node_of(r) == ferry_node_of(ferry_rank())) continue;
      if (ferry_get(b, (ferry_address){s, r, 0}, sizeof b, NULL)) return 1;
      n += at > t + .3;
    }
    double sum = n;
    ferry_accumulate((ferry_address){s, 0, 0}, &sum, 8, FERRY_DOUBLE, NULL, NULL);
    ferry_barrier();
    ferry_get(&sum, (ferry_address){s, 0, 0}, 8, NULL);
    if (ferry_rank() == 0) printf("%.0f", sum / 1000);
  } else if (atol(argv[1])) {
    if (ferry_alloc(atol(argv[1]) << 20, NULL, &s)) return 1;
    if (ferry_rank() == 0) printf("%.2f", now() - t);
  } else {
    for (; n < 300; ++n) if (ferry_alloc(1 << 20, NULL, &s) || ferry_free(s)) return 1;
    if (ferry_rank() == 0) printf("%.0fus", (now() - t) / 300 * 1e6);
  }
  fflush(stdout);
  return ferry_finalize();
}
