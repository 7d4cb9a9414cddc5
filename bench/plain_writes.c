/* plain_writes SECONDS: a program without a pool. Each rank adds ones to blocks all over the job, with a fence after
 * every few, and at the end all ones must be there. bench/slow-links builds and runs it. */
#include <ferry.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <time.h>

enum { ELEMENTS = 8192, BLOCKS = 64, WRITES_PER_FENCE = 16 };

static double block[ELEMENTS];

static void check(ferry_status status) {
  if (status == FERRY_OK) return;
  (void)fprintf(stderr, "%s\n", ferry_last_error());
  _Exit(1);
}

/* A slow machine may outlast a call's deadline. */
static void patiently(ferry_status (*call)(void)) {
  ferry_status status = call();
  while (status == FERRY_ERR_TIMEOUT) status = call();
  check(status);
}

static double now(void) {
  struct timespec time;
  (void)timespec_get(&time, TIME_UTC);
  return (double)time.tv_sec + ((double)time.tv_nsec / 1e9);
}

static ferry_address address_of(ferry_segment segment, size_t number) {
  return (ferry_address){.segment = segment, .rank = (int)(number / BLOCKS), .offset = number % BLOCKS * sizeof block};
}

/* Returns the number of blocks that it has added. */
static int64_t write_until(double end, ferry_segment segment) {
  uint64_t dice = (uint64_t)ferry_rank();
  int64_t writes = 0;
  for (int i = 0; i < ELEMENTS; ++i) block[i] = 1;
  for (; now() < end; writes += WRITES_PER_FENCE) {
    for (int i = 0; i < WRITES_PER_FENCE; ++i) {
      dice = (dice * 6364136223846793005U) + 1442695040888963407U;
      const ferry_address to = address_of(segment, (dice >> 32U) % ((size_t)ferry_size() * BLOCKS));
      check(ferry_accumulate(to, block, sizeof block, FERRY_DOUBLE, NULL, NULL));
    }
    patiently(ferry_fence);
  }
  return writes;
}

static int64_t ones_here(ferry_segment segment) {
  int64_t ones = 0;
  for (size_t number = 0; number < BLOCKS; ++number) {
    check(ferry_get(block, address_of(segment, ((size_t)ferry_rank() * BLOCKS) + number), sizeof block, NULL));
    for (int i = 0; i < ELEMENTS; ++i) ones += (int64_t)block[i];
  }
  return ones;
}

int main(int argc, char** argv) {
  if (argc != 2) return 2;
  ferry_segment segment;
  check(ferry_init());
  check(ferry_alloc(BLOCKS * sizeof block, NULL, &segment));
  if (ferry_rank() == 0) (void)fputs("writing\n", stderr);
  const double began = now();
  const int64_t writes = write_until(began + strtod(argv[1], NULL), segment);
  patiently(ferry_barrier);
  const double seconds = now() - began;
  int64_t totals[] = {writes, ones_here(segment)};
  check(ferry_allreduce(totals, 2, FERRY_INT64, FERRY_SUM));
  const int is_right = totals[0] * ELEMENTS == totals[1];
  if (ferry_rank() == 0) printf("ops_per_s=%.0f verified=%s\n", (double)totals[0] / seconds, is_right ? "yes" : "no");
  check(ferry_finalize());
  return !is_right;
}
