#include "armci/watch.h"

#include <signal.h>

#include <condition_variable>
#include <mutex>
#include <thread>
#include <utility>

#include "armci/memory.h"
#include "armci/waiting.h"

namespace ferry::armci {
namespace {

std::jthread* watcher;  // Not destroyed at exit, which must not wait for a silent node.

int first_rank_of(int node) {
  for (int rank = 0; rank < job.world.size; ++rank)
    if (ferry_node_of(rank) == node) return rank;
  return 0;  // The ring closes.
}

void watch(std::stop_token stop, ferry_address byte, Duration interval) {
  sigset_t all;
  sigfillset(&all);
  pthread_sigmask(SIG_BLOCK, &all, nullptr);
  const ProfiledWait unseen(nullptr);
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any stopping;
  char value;
  while (!stopping.wait_for(lock, stop, interval, [&] { return stop.stop_requested(); }))
    patiently([&] { return ferry_get(&value, byte, 1, nullptr); });
}

}  // namespace

void start_watching() {
  const int node = ferry_node_of(job.world.rank);
  const ferry_address byte{allocate_segment(1, job.world), first_rank_of(node + 1)};
  if (job.world.rank == first_rank_of(node) && byte.rank != job.world.rank)
    watcher = new std::jthread(watch, byte, job.settings.timeout / 4);
}

void stop_watching() { delete std::exchange(watcher, nullptr); }

}  // namespace ferry::armci
