// Which thread runs each lane. A thread that has several wakes less often than one for each would, and polls once for
// all. journal/crew.md has the measurements.
#pragma once

#include <algorithm>
#include <cstddef>
#include <span>

#include "base/x.h"

namespace ferry {

// A lane, and its own thread, which has the same number.
struct RotaEntry {
  double load = 0;          // The share of the time that the lane has lately worked.
  std::size_t runner = 0;   // A thread that runs any lane runs its own.
  bool is_attended = true;  // The lane has lately had a turn, so its runner is not held up.
};

// A lane leaves a thread that is nearly full, or its own if it is alone there, for the first thread that has room. If
// none has, it goes to its own.
inline void revise_rota(std::span<RotaEntry> rota) {
  const double kRoom = XS("LO", 60) / 100., kFull = XS("HI", 90) / 100.;
  const auto load_of = [&](std::size_t thread) {
    double load = 0;
    for (const RotaEntry& entry : rota) load += entry.runner == thread ? entry.load : 0;
    return load;
  };
  for (std::size_t lane = rota.size(); lane-- > 0;) {
    RotaEntry& entry = rota[lane];
    const bool is_home = entry.runner == lane;
    if (is_home ? std::ranges::count(rota, lane, &RotaEntry::runner) > 1 : load_of(entry.runner) < kFull) continue;
    entry.runner = lane;
    for (std::size_t thread = 0; thread < rota.size() && entry.runner == lane; ++thread)
      if (rota[thread].runner == thread && rota[thread].is_attended && load_of(thread) + entry.load < kRoom)
        entry.runner = thread;
  }
}

}  // namespace ferry
