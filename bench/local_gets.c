/* Times rank 0's gets of its own memory, for bench/local-gets. */
#include <ferry.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

enum { LARGEST = 65536, AT_ONCE = 64, MOST_ROUNDS = 2000 };

static char buffers[AT_ONCE][LARGEST];

static void check(ferry_status status) {
  if (status != FERRY_OK) _Exit(1);
}

static ferry_segment memory;

static void get(int count, int bytes) {
  ferry_request requests[AT_ONCE];
  for (size_t i = 0; i < (size_t)count; ++i)
    check(ferry_get(buffers[i], (ferry_address){memory, 0, i * LARGEST}, bytes, count > 1 ? &requests[i] : NULL));
  if (count > 1) check(ferry_wait_all(requests, count, NULL));
}

static double microseconds(void) {
  static time_t first;
  struct timespec time;
  (void)timespec_get(&time, TIME_UTC);
  if (first == 0) first = time.tv_sec;
  return ((double)(time.tv_sec - first) * 1e6) + ((double)time.tv_nsec / 1e3);
}

static int compare(const void* one, const void* other) {
  return (*(const double*)one > *(const double*)other) - (*(const double*)one < *(const double*)other);
}

static void time_gets(const char* name) {
  static double times[MOST_ROUNDS];
  for (int bytes = 8; bytes <= LARGEST; bytes *= LARGEST / 8)
    for (int count = 1; count <= AT_ONCE; count *= AT_ONCE) {
      size_t rounds = 0;
      for (const double end = microseconds() + 2e5; rounds < MOST_ROUNDS && microseconds() < end; ++rounds) {
        const double began = microseconds();
        get(count, bytes);
        times[rounds] = (microseconds() - began) / count;
      }
      qsort(times, rounds, sizeof *times, compare);
      printf("get: %s, %d B, %d at once: %.2f\n", name, bytes, count, times[rounds / 2]);
    }
}

int main(void) {
  check(ferry_init());
  check(ferry_alloc(sizeof buffers, NULL, &memory));
  if (ferry_rank() == 0) time_gets("C");
  check(ferry_seal(memory));
  if (ferry_rank() == 0) time_gets("C, sealed");
  return ferry_finalize();
}
