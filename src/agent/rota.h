// Which thread runs each lane. A thread that has several wakes less often than one for each would, and polls once for
// all. journal/crew.md has the measurements.
#pragma once

#include <algorithm>
#include <cstddef>
#include <span>

namespace ferry {

// A lane, and its own thread, which has the same number.
struct RotaEntry {
  double load = 0;  // The share of the time that the lane has lately worked.
  std::size_t runner = 0;
  bool is_attended = true;  // The lane has lately had a turn.
  bool is_held_up = false;  // The thread has long been in one turn, of whichever lane.
};

// A lane leaves a thread that is nearly full, or its own if it is alone there, for the first thread that has room. If
// none has, or if it gets no turns, it goes to its own.
inline void share_threads(std::span<RotaEntry> rota) {
  constexpr double kRoom = 0.6, kFull = 0.9;
  const auto load_of = [&](std::size_t thread) {
    double load = 0;
    for (const RotaEntry& entry : rota) load += entry.runner == thread ? entry.load : 0;
    return load;
  };
  for (std::size_t lane = rota.size(); lane-- > 0;) {
    RotaEntry& entry = rota[lane];
    const bool stays = entry.runner == lane ? std::ranges::count(rota, lane, &RotaEntry::runner) > 1
                                            : entry.is_attended && load_of(entry.runner) < kFull;
    if (stays) continue;
    entry.runner = lane;
    for (std::size_t thread = 0; entry.is_attended && thread < rota.size() && entry.runner == lane; ++thread)
      if (rota[thread].runner == thread && rota[thread].is_attended && load_of(thread) + entry.load < kRoom)
        entry.runner = thread;
  }
}

// The lanes of a thread that is held up go to their own threads, or else to the next that is not held up.
inline void relieve_threads(std::span<RotaEntry> rota) {
  for (std::size_t lane = 0; lane < rota.size(); ++lane)
    for (std::size_t step = 0; step < rota.size() && rota[rota[lane].runner].is_held_up; ++step)
      rota[lane].runner = (lane + step) % rota.size();
}

}  // namespace ferry
