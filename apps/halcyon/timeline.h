// Where one rank's time goes. It talks to nobody: each rank prints its own line, and rig/timeline.py makes the table.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <string>
#include <utility>

#include "common/timing.h"

namespace halcyon {

enum class Phase : std::uint8_t { start, allocate, fill, save, clear, tasks, drain, fold, check };
// Of the time from the beginning of a pool until its end.
enum class Use : std::uint8_t { compute, start_gets, accumulate, gets, fence, claim, others, collective };

class Timeline {
 public:
  // A phase that comes again, as in each iteration, replaces the earlier one.
  void begin(Phase phase, apps::Clock::time_point at = apps::Clock::now()) {
    phase_ = phase;
    current().from = at;
  }
  void follow_with(Phase phase) { begin(phase, current().done); }
  // This rank has done its own part of the phase, and may now wait for the others.
  void finish() { current().done = apps::Clock::now(); }

  void enter_pool();
  void leave_pool();
  // Counts the time since the previous lap as that use, apart from any that was spent `idle`. Returns what it counted.
  apps::Duration lap(Use use, apps::Duration idle = {}) {
    const auto before = std::exchange(lap_, apps::Clock::now());
    spent_[static_cast<std::size_t>(Use::others)] += idle;
    spent_[static_cast<std::size_t>(use)] += lap_ - before - idle;
    return lap_ - before - idle;
  }
  void skip_lap() { lap_ = apps::Clock::now(); }
  void count_tasks(std::uint64_t tasks) { tasks_ += tasks; }

  // As key=value pairs, in seconds. Moments are those of this machine's monotonic clock.
  [[nodiscard]] std::string describe() const;

 private:
  struct Span {
    apps::Clock::time_point from, done;
  };
  Span& current() { return spans_[static_cast<std::size_t>(phase_)]; }

  Phase phase_ = Phase::start;
  std::array<Span, static_cast<std::size_t>(Phase::check) + 1> spans_{};
  apps::Clock::time_point lap_;
  std::array<apps::Duration, static_cast<std::size_t>(Use::collective) + 1> spent_{};
  apps::Duration in_pools_{}, without_core_{};
  std::uint64_t tasks_ = 0;
};

}  // namespace halcyon
