// Nobody writes once all ranks have failed. So an heir that only gets again what it has got before waits in vain.
#pragma once

#include <mutex>
#include <set>
#include <tuple>
#include <utility>

#include "base/time/clock.h"
#include "ferry.h"

namespace ferry {

// For any thread.
class VainPolling {
 public:
  // Notes a get. Gives true once for each `limit` in which there were only repeats. A few that lie far apart are no
  // polling, and a get that there is no room to remember counts as new.
  bool has_lasted(const ferry_address& from, std::uint64_t rows_hash, Duration limit) {
    const std::lock_guard lock(mutex_);
    const Instant now = Clock::now();
    const Duration step = std::min(now - std::exchange(last_get_at_, now), limit / kFewestRepeats);
    const Get get{from.segment.id, from.rank, rows_hash};
    polled_ = known_.contains(get) ? polled_ + step : Duration{};
    if (known_.size() < kMostKnown) known_.insert(get);
    if (polled_ <= limit) return false;
    polled_ = {};
    return true;
  }

 private:
  using Get = std::tuple<std::uint64_t, int, std::uint64_t>;
  static constexpr int kFewestRepeats = 16;
  static constexpr std::size_t kMostKnown = 16384;

  std::mutex mutex_;
  std::set<Get> known_;
  Instant last_get_at_;
  Duration polled_{};
};

}  // namespace ferry
