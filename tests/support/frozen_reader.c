/* Rank 0 freezes the node of rank 1 with its clock, puts 42 into its memory, fences, and wakes it. Rank 1 runs before
 * its agent, and reads: by a "get", by an "access", or by a get of a segment that was "sealed" when it froze. It writes
 * its status and the value to the file `result`. */
#include <fcntl.h>
#include <ferry.h>
#include <signal.h>
#include <stdio.h>
#include <string.h>
#include <sys/mman.h>
#include <time.h>
#include <unistd.h>

static volatile struct { long group, missed_seconds, reader, is_fenced; } * shared;

static int freeze_and_write(ferry_address word, int is_sealed) {
  const int64_t value = 42;
  struct timespec frozen, now;
  sleep(1); /* The reader's node gets its leases. */
  kill((pid_t)-shared->group, SIGSTOP);
  usleep(100000);
  clock_gettime(CLOCK_MONOTONIC, &frozen);
  if (is_sealed && ferry_unseal(word.segment) != FERRY_ERR_RANKS_FAILED) return 2;
  if (ferry_put(word, &value, sizeof value, NULL) || ferry_fence()) return 2;
  clock_gettime(CLOCK_MONOTONIC, &now);
  shared->missed_seconds = now.tv_sec - frozen.tv_sec < 3 ? 3 : now.tv_sec - frozen.tv_sec + 1;
  frozen.tv_sec += shared->missed_seconds;
  clock_nanosleep(CLOCK_MONOTONIC, TIMER_ABSTIME, &frozen, NULL);
  shared->is_fenced = 1;
  kill((pid_t)shared->reader, SIGCONT);
  usleep(200000);
  return kill((pid_t)-shared->group, SIGCONT);
}

static int read_after_waking(ferry_address word, int by_access) {
  int64_t value = 0;
  void* found = &value;
  for (; !shared->is_fenced; usleep(100))
    if (!by_access) (void)ferry_get(&value, word, sizeof value, NULL);
  const ferry_status status = by_access ? ferry_access_begin(word, sizeof value, FERRY_READ, &found)
                                        : ferry_get(&value, word, sizeof value, NULL);
  if (status == FERRY_OK) value = *(int64_t*)found;
  const int result = creat("result", 0600);
  if (result < 0) return 2;
  dprintf(result, "%s %d\n", ferry_status_name(status), (int)value);
  close(result);
  return by_access && status == FERRY_OK && ferry_access_end(found);
}

int main(int argc, char** argv) {
  const int fd = open("clock", O_RDWR);
  ferry_address word = {.rank = 1};
  if (argc != 2 || fd < 0 || ferry_init() || ferry_alloc(8, NULL, &word.segment)) return 2;
  const int is_sealed = strcmp(argv[1], "sealed") == 0;
  shared = mmap(NULL, 4096, PROT_READ | PROT_WRITE, MAP_SHARED, fd, 0);
  if (ferry_rank() == 1) shared->group = getpgrp(), shared->reader = getpid();
  if (is_sealed ? ferry_seal(word.segment) : ferry_barrier()) return 2;
  if (ferry_rank() == 0 && freeze_and_write(word, is_sealed)) return 2;
  if (ferry_rank() == 1 && read_after_waking(word, strcmp(argv[1], "access") == 0)) return 2;
  if (ferry_rank() > 1 && is_sealed && ferry_unseal(word.segment) != FERRY_ERR_RANKS_FAILED) return 2;
  (void)ferry_finalize();
}
