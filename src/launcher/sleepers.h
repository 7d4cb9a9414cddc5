// The launchers that may sleep through the end of the job. That removes the log, which they could not tell from a loss.
#pragma once

#include <algorithm>
#include <vector>

#include "launcher/roster.h"

namespace ferry {

class Sleepers {
 public:
  explicit Sleepers(std::uint32_t machine) : machine_(machine) {}

  void on_event(const Event& event) {
    has_aborted_ |= event.kind == EventKind::abort && event.machine == machine_;
    if (event.kind != EventKind::launcher) return;
    std::erase(launchers_, event.endpoint);
    const Intent intent{event.status};
    if (intent != Intent::ended && intent != Intent::ended_without_survivors) launchers_.push_back(event.endpoint);
  }

  // After an abort none says that it has ended, so only the machine that aborted tells them.
  [[nodiscard]] std::vector<Endpoint> to_tell(bool has_ended_otherwise) const {
    return has_aborted_ || has_ended_otherwise ? launchers_ : std::vector<Endpoint>();
  }

 private:
  const std::uint32_t machine_;
  std::vector<Endpoint> launchers_;  // Also those that have been replaced.
  bool has_aborted_ = false;
};

}  // namespace ferry
