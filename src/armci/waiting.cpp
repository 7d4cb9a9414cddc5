#include "armci/waiting.h"

#include <sched.h>

#include <algorithm>
#include <cstdio>
#include <string>
#include <thread>

namespace ferry::armci {

void Patience::endure(ferry_status status) {
  std::string what = ferry_last_error();
  if (status != FERRY_ERR_TIMEOUT && status != FERRY_ERR_UNREACHABLE) fail(what);
  what = what.substr(0, what.find(": ", what.find("node")));  // The rest is advice, and that is for us to follow.
  const Instant now = Clock::now();
  since_ = std::min(since_, now - job.settings.timeout);
  char waited[32];
  std::snprintf(waited, sizeof waited, "%.1f s", std::chrono::duration<double>(now - since_).count());
  if (now - since_ >= job.settings.give_up) fail("gave up after " + std::string(waited) + " (FERRY_GIVE_UP): " + what);
  std::fprintf(stderr, "ferry: rank %d is still waiting after %s: %s\n", job.world.rank, waited, what.c_str());
}

// Yielding is quickest while cores are free. On a crowded machine it gives away a whole time slice, whereas a thread
// that naps is let back in at once. A nap is a small part of the wait so far, which bounds what it can add.
// Nobody wakes a rank from its nap, and a collective may meet one at each of its steps, so polling lasts longer here.
void Backoff::pause() {
  constexpr Duration kSlowYield = 500us, kCrowdedFor = 50ms, kShortestNap = 1us, kLongestNap = 1ms;
  thread_local Instant crowded_until;
  const Instant now = Clock::now();
  const Duration waited = now - start_;
  if (waited >= 64 * job.settings.spin || now < crowded_until)
    return std::this_thread::sleep_for(std::clamp(waited / 64, kShortestNap, kLongestNap));
  sched_yield();
  if (Clock::now() - now > kSlowYield) crowded_until = now + kCrowdedFor;
}

}  // namespace ferry::armci
