#include "armci/waiting.h"

#include <sched.h>

#include <algorithm>
#include <cstdio>
#include <string>
#include <thread>

namespace ferry::armci {

void Patience::endure(ferry_status status) {
  if (status != FERRY_ERR_TIMEOUT && status != FERRY_ERR_UNREACHABLE)
    fail(std::string(ferry_status_name(status)) + ": " + ferry_last_error());
  const Instant now = Clock::now();
  since_ = std::min(since_, now - job.settings.timeout);
  char waited[32];
  std::snprintf(waited, sizeof waited, "%.1f s", std::chrono::duration<double>(now - since_).count());
  if (now - since_ >= job.settings.give_up)
    fail("gave up after " + std::string(waited) + " (FERRY_GIVE_UP): " + ferry_last_error());
  std::fprintf(stderr, "ferry: rank %d is still waiting after %s: %s\n", job.world.rank, waited, ferry_last_error());
}

void Backoff::pause() {
  const Instant now = Clock::now();
  const Duration waited = now - start_;
  // A nap is a small part of the wait so far, which bounds what oversleeping can add to it.
  if (waited < job.settings.spin)
    sched_yield();
  else
    std::this_thread::sleep_for(std::min<Duration>(waited / 32, 1ms));

  if (now < next_probe_) return;
  char byte;
  patiently([&] { return ferry_get(&byte, job.next_node, 1, nullptr); });
  next_probe_ = Clock::now() + job.settings.timeout;
}

}  // namespace ferry::armci
