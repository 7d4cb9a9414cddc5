// How fast the repairs of one lane may send in the background.
//
// A request waits behind all that they have on its way, which for a small one can be a hundred times its own round
// trip. So while ranks ask for little at a time, and ask again as soon as they have an answer, repairs take one short
// step and then rest for three times as long. Under any other load they do not rest at all.
#pragma once

#include <algorithm>
#include <utility>

#include "base/data/bytes.h"
#include "base/time/clock.h"

namespace ferry {

class RepairPace {
 public:
  void on_request(std::size_t bytes) {
    recent_bytes_ += bytes - recent_bytes_ / kRecentRequests;
    was_asked_ = was_busy_ = true;
  }
  void on_answer() { was_busy_ = true; }
  void on_turn(Instant now) {
    const bool is_eager = std::exchange(was_asked_, false) && now < busy_at_ + 1ms;
    if (is_eager && recent_bytes_ < kRecentRequests * kSmallRequest) gentle_until_ = now + 20ms;
    if (std::exchange(was_busy_, false)) busy_at_ = now;
  }

  // How many bytes may be sent now. If none, ask again at next_step.
  std::size_t allowance(Instant now) const { return now >= gentle_until_ ? SIZE_MAX : now >= next_step_ ? kStep : 0; }
  Instant next_step() const { return next_step_; }
  void on_step(Instant now) { next_step_ = (stepped_at_ = now) + kLongestStep; }
  void on_step_acknowledged(Instant now) { next_step_ = std::min(next_step_, now + 3 * (now - stepped_at_)); }

 private:
  static constexpr std::size_t kRecentRequests = 256, kSmallRequest = 256, kStep = 256 * KiB;
  static constexpr Duration kLongestStep = 4ms;  // With its rest. So however late answers come, no repair crawls.

  std::size_t recent_bytes_ = 0;
  bool was_asked_ = false, was_busy_ = false;  // Since the last turn of the lane.
  Instant busy_at_, gentle_until_, stepped_at_, next_step_;
};

}  // namespace ferry
