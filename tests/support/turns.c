/* turns THREADS MS: so many threads of each rank lock rank 0's mutex once, and keep it for so long. */
#include <ferry.h>
#include <pthread.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

enum { kMostThreads = 256 };
static ferry_address mutex;
static long kept_ms;
static _Atomic int given_up;

static void* take_turn(void* unused) {
  const ferry_status status = ferry_lock(mutex);
  if (status == FERRY_ERR_UNREACHABLE)
    ++given_up;
  else if (status != FERRY_OK || usleep(kept_ms * 1000) || ferry_unlock(mutex))
    _exit(2);
  return unused;
}

int main(int argc, char** argv) {
  if (argc != 3 || ferry_init() || ferry_alloc(8, NULL, &mutex.segment)) return 2;
  const long count = strtol(argv[1], NULL, 10);
  kept_ms = strtol(argv[2], NULL, 10);
  if (count < 1 || count > kMostThreads) return 2;
  pthread_t threads[kMostThreads];
  for (long i = 0; i < count; ++i)
    if (pthread_create(&threads[i], NULL, take_turn, NULL)) return 2;
  for (long i = 0; i < count; ++i) pthread_join(threads[i], NULL);
  ferry_counters counters = {.size = sizeof counters};
  if (ferry_barrier() || ferry_node_counters(&counters)) return 2;
  const long requests = (long)counters.requests_served / (count * ferry_size());
  if (ferry_rank() == 0) dprintf(1, "%d locks gave up\n%ld requests for each turn\n", given_up, requests);
  return ferry_finalize() != FERRY_OK;
}
