// Idle connections to a few other launchers. Nothing is sent on them, so a firewall has nothing to answer, and only the
// end of that launcher closes one. While it is open, a reset from that machine proves nothing.
#pragma once

#include <map>

#include "base/time/clock.h"
#include "net/probe.h"

namespace ferry {

class LauncherTethers {
 public:
  // Called again and again, with the launchers to hold, by machine.
  void tend(const std::map<std::uint32_t, Endpoint>& wanted);

  bool holds(std::uint32_t machine) const;

 private:
  struct Tether {
    Endpoint to;
    Probe call;
    Instant called_at = Clock::now();
  };
  std::map<std::uint32_t, Tether> tethers_;
};

}  // namespace ferry
