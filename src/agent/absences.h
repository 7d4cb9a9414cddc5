// Says who has been stopped or silent for FERRY_TIMEOUT.
// Where nothing but a person can end the wait, it also says how.
#pragma once

#include <map>
#include <string>

#include "agent/rank_listener.h"
#include "core/conductor/conductor.h"

namespace ferry {

class Absences {
 public:
  Absences(const Conductor& conductor, const RankListener& ranks, const AgentInfo& agent, Duration timeout)
      : conductor_(conductor), ranks_(ranks), agent_(agent), interval_(std::max<Duration>(timeout / kLooks, 100ms)) {}

  void poll(Instant now);
  Instant next_poll() const { return look_at_; }

 private:
  // Looks are counted, and not time, so that a job which was suspended as a whole has nothing to say.
  static constexpr int kLooks = 4;

  const Conductor& conductor_;
  const RankListener& ranks_;
  const AgentInfo& agent_;
  const Duration interval_;
  Instant look_at_{};
  std::map<std::string, int> looks_;  // By what there is to say: how many in a row have found it.
};

}  // namespace ferry
