#include "halcyon/timeline.h"

#include <fmt/format.h>

#include <fstream>

namespace halcyon {
namespace {

constexpr std::array kPhases{"start", "allocate", "fill", "save", "clear", "tasks", "drain", "fold", "check"};
constexpr std::array kUses{"compute", "start_gets", "accumulate", "gets", "fence", "claim", "others", "collective"};

// How long this thread has been ready to run while others had the cores. 0 if the kernel does not count that.
apps::Duration time_without_core() {
  std::int64_t running_ns = 0, ready_ns = 0;
  std::ifstream("/proc/thread-self/schedstat") >> running_ns >> ready_ns;
  return apps::Duration(ready_ns);
}

}  // namespace

void Timeline::enter_pool() {
  without_core_ -= time_without_core();
  skip_lap();
  in_pools_ -= lap_.time_since_epoch();
}

void Timeline::leave_pool() {
  in_pools_ += apps::Clock::now().time_since_epoch();
  without_core_ += time_without_core();
}

std::string Timeline::describe() const {
  static_assert(kPhases.size() == std::tuple_size_v<decltype(spans_)>);
  static_assert(kUses.size() == std::tuple_size_v<decltype(spent_)>);
  using apps::in_seconds;
  std::string line = fmt::format("tasks={} in_pools={:.4f} without_core={:.4f}", tasks_, in_seconds(in_pools_),
                                 in_seconds(without_core_));
  for (std::size_t use = 0; use < kUses.size(); ++use)
    line += fmt::format(" in_{}={:.4f}", kUses[use], in_seconds(spent_[use]));
  for (std::size_t phase = 0; phase < kPhases.size(); ++phase)
    if (const auto [from, done] = spans_[phase]; done != apps::Clock::time_point{})
      line += fmt::format(" {0}_from={1:.3f} {0}_done={2:.3f}", kPhases[phase], in_seconds(from.time_since_epoch()),
                          in_seconds(done.time_since_epoch()));
  return line;
}

}  // namespace halcyon
