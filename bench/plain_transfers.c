/* plain_transfers writes|tasks|reads SECONDS: programs without any option, which bench/slow-links builds and runs.
 * writes: each rank adds ones to blocks all over the job, with a fence after every few, and all ones must arrive.
 * tasks: the same, but those few are a task of a pool.
 * reads: each rank fetches a few sealed blocks at a time from all over the job, and each must have its number. */
#include <ferry.h>
#include <stdint.h>
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <time.h>

enum { ELEMENTS = 8192, BLOCKS = 64, WRITES_PER_FENCE = 16, GETS_AT_ONCE = 4 };

static double block[ELEMENTS];

static void check(ferry_status status) {
  if (status == FERRY_OK || status == FERRY_ERR_RANKS_FAILED) return;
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

static size_t any_block(uint64_t* dice) {
  *dice = (*dice * 6364136223846793005U) + 1442695040888963407U;
  return (*dice >> 32U) % ((size_t)ferry_size() * BLOCKS);
}

static int compare(const void* one, const void* other) {
  return (*(const double*)one > *(const double*)other) - (*(const double*)one < *(const double*)other);
}

static void write_some(uint64_t* dice, ferry_segment segment) {
  for (int i = 0; i < WRITES_PER_FENCE; ++i)
    check(ferry_accumulate(address_of(segment, any_block(dice)), block, sizeof block, FERRY_DOUBLE, NULL, NULL));
}

/* These two return the number of blocks that they have added. */
static int64_t write_until(double end, ferry_segment segment) {
  uint64_t dice = (uint64_t)ferry_rank();
  int64_t writes = 0;
  for (; now() < end; writes += WRITES_PER_FENCE) {
    write_some(&dice, segment);
    patiently(ferry_fence);
  }
  return writes;
}

static int64_t run_tasks_until(double end, ferry_segment segment) {
  ferry_tasks pool;
  int64_t writes = 0;
  int64_t task = 0;
  check(ferry_tasks_begin(INT32_MAX, &segment, 1, &pool));
  for (; ferry_tasks_next(pool, &task) == FERRY_OK && task >= 0; writes += WRITES_PER_FENCE) {
    uint64_t dice = (uint64_t)task * 0x9e3779b97f4a7c15U;
    write_some(&dice, segment);
    if (now() >= end) check(ferry_tasks_stop(pool));
  }
  check(ferry_tasks_end(pool));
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

static int report(int64_t operations, double seconds, int is_right, const char* more) {
  if (ferry_rank() == 0)
    printf("ops_per_s=%.0f verified=%s%s\n", (double)operations / seconds, is_right ? "yes" : "no", more);
  return is_right;
}

static int write_for(double seconds, ferry_segment segment, int in_a_pool) {
  for (int i = 0; i < ELEMENTS; ++i) block[i] = 1;
  if (ferry_rank() == 0) (void)fputs("working\n", stderr);
  const double began = now();
  const int64_t writes = (in_a_pool ? run_tasks_until : write_until)(began + seconds, segment);
  patiently(ferry_barrier);
  const double took = now() - began;
  int64_t totals[] = {writes, ones_here(segment)};
  check(ferry_allreduce(totals, 2, FERRY_INT64, FERRY_SUM));
  return report(totals[0], took, totals[0] * ELEMENTS == totals[1], "");
}

/* Returns how many of them were wrong. */
static int read_some(uint64_t* dice, ferry_segment segment) {
  static double blocks[GETS_AT_ONCE][ELEMENTS];
  size_t numbers[GETS_AT_ONCE];
  ferry_request gets[GETS_AT_ONCE];
  int wrong = 0;
  for (int i = 0; i < GETS_AT_ONCE; ++i) {
    numbers[i] = any_block(dice);
    check(ferry_get(blocks[i], address_of(segment, numbers[i]), sizeof block, &gets[i]));
  }
  for (int i = 0; i < GETS_AT_ONCE; ++i) {
    ferry_status status = ferry_wait(&gets[i]);
    while (status == FERRY_ERR_TIMEOUT) status = ferry_wait(&gets[i]);
    check(status);
    wrong += blocks[i][ELEMENTS - 1] != (double)numbers[i];
  }
  return wrong;
}

/* A slow machine's own ranks must wait for its link. So the stall is the longest wait of the median rank. */
static int read_for(double seconds, ferry_segment segment) {
  for (size_t number = (size_t)ferry_rank() * BLOCKS; number < (size_t)(ferry_rank() + 1) * BLOCKS; ++number) {
    for (int i = 0; i < ELEMENTS; ++i) block[i] = (double)number;
    check(ferry_put(address_of(segment, number), block, sizeof block, NULL));
  }
  check(ferry_seal_firmly(segment));
  if (ferry_rank() == 0) (void)fputs("working\n", stderr);
  uint64_t dice = (uint64_t)ferry_rank();
  int64_t totals[] = {0, 0};
  double longest = 0;
  for (const double end = now() + seconds; now() < end; totals[0] += GETS_AT_ONCE) {
    const double began = now();
    totals[1] += read_some(&dice, segment);
    const double took = now() - began;
    longest = took > longest ? took : longest;
  }
  double* all = calloc((size_t)ferry_size(), sizeof longest);
  check(all != NULL ? ferry_allgather(&longest, all, sizeof longest) : FERRY_ERR_NO_MEMORY);
  qsort(all, (size_t)ferry_size(), sizeof longest, compare);
  char stall[64];
  (void)snprintf(stall, sizeof stall, " longest_stall_ms=%.0f", all[ferry_size() / 2] * 1e3);
  free(all);
  check(ferry_allreduce(totals, 2, FERRY_INT64, FERRY_SUM));
  return report(totals[0], seconds, totals[1] == 0, stall);
}

int main(int argc, char** argv) {
  if (argc != 3) return 2;
  ferry_segment segment;
  check(ferry_init());
  check(ferry_alloc(BLOCKS * sizeof block, NULL, &segment));
  const double seconds = strtod(argv[2], NULL);
  const int is_right = strcmp(argv[1], "reads") == 0 ? read_for(seconds, segment)
                                                     : write_for(seconds, segment, strcmp(argv[1], "tasks") == 0);
  check(ferry_finalize());
  return !is_right;
}
