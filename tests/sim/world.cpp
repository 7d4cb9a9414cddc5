#include "sim/world.h"

namespace ferry::sim {
namespace {

constexpr std::uint64_t kMaxSteps = 3'000'000;  // About a thousand ordinary runs.

}  // namespace

void World::run_for(Duration duration) {
  const Time end = now_ + duration;
  while (violation_.empty()) {
    Actor* next = nullptr;
    Time at = timers_.empty() ? kForever : timers_.begin()->first;
    for (Actor* actor : actors_)
      if (const Time due = std::max(actor->due_, actor->paused_until_); due < at && !actor->halted_)
        at = due, next = actor;
    now_ = std::max(now_, std::min(at, end));
    if (at > end) return;
    require(++steps_ < kMaxSteps, "something spins");
    if (next == nullptr) {
      timers_.extract(timers_.begin()).mapped()();
    } else {
      next->due_ = kForever;
      next->step();
    }
  }
}

void World::print(const std::string& line) const {
  fmt::print("{:11.4f} ms  {}\n", now_.count() / 1e6, line);
  std::fflush(stdout);  // A broken invariant aborts.
}

}  // namespace ferry::sim
