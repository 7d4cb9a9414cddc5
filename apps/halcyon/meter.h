#pragma once

#include <ferry.h>

#include <algorithm>
#include <array>
#include <atomic>
#include <cstdint>
#include <string>
#include <thread>

#include "common/timing.h"
#include "halcyon/timeline.h"

namespace halcyon {

enum class Wait { get, fence, accumulate, claim };

// Measures the iterations, and leaves out set-up and checking. What failed ranks and nodes measured is lost with them.
class Meter {
 public:
  explicit Meter(Timeline& timeline);

  void start();
  void stop();

  void record(Wait kind, apps::Duration wait) {
    if (!disturbed_ && (kind == Wait::fence || wait > kSuspicious)) look_for_failover();
    waits_[static_cast<int>(kind)][disturbed_].record(wait);
    if (kind == Wait::get) longest_get_ = std::max(longest_get_, wait);
    longest_stall_ = std::max(longest_stall_, wait);
  }

  // For a time that this rank spent out of work, until failed ranks were reported.
  void record_expulsion_wait(apps::Duration wait) { expulsion_wait_ = std::max(expulsion_wait_, wait); }

  // Collective. Returns the whole job's figures so far, as key=value pairs.
  std::string summarise(double operations, std::int64_t own_wall_ns) const;
  void stop_watching() { watcher_ = {}; }

 private:
  struct Totals {
    std::int64_t rank_cpu_ns, agent_cpu_ns, cache_hits, cache_misses, merges, sent, received;
  };
  using Waits = std::array<std::array<apps::Histogram, 2>, 4>;
  static constexpr std::chrono::milliseconds kSuspicious{10};

  void look_for_failover();
  void add_readings(int sign);
  void watch_repairs(std::stop_token stop);

  Timeline& timeline_;
  Totals totals_{};
  bool disturbed_ = false;  // This rank has heard of a failover.
  Waits waits_;             // By kind; before that, and after.
  apps::Duration longest_stall_{}, longest_get_{}, expulsion_wait_{};
  std::atomic<apps::Duration> longest_repair_{};
  std::jthread watcher_;
};

}  // namespace halcyon
