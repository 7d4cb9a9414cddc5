// Idle connections to a few other launchers. Each first proves that it is of the job, so that strangers cannot push it
// out. After that nothing is sent on it, so a firewall has nothing to answer, and only the end of that launcher closes
// it. While it is open, a reset from that machine proves nothing.
#pragma once

#include <map>

#include "base/time/clock.h"
#include "inspect/inquiry.h"
#include "net/probe.h"

namespace ferry {

class LauncherTethers {
 public:
  // Called again and again, with the launchers to hold, by machine. All have the keys of `own`.
  void tend(const std::map<std::uint32_t, Endpoint>& wanted, const inspect::Contact& own);

  bool holds(std::uint32_t machine) const;

 private:
  struct Tether {
    Endpoint to;
    Probe call;
    Instant called_at = Clock::now();
    bool has_asked_to_stay = false;
  };
  std::map<std::uint32_t, Tether> tethers_;
};

}  // namespace ferry
