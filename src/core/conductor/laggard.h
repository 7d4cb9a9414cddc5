// Decides, from the job's own traffic, that this node is so far behind that it should stop serving.
//
// Nothing is sent to find that out, and it does not matter whether the node lacks a link or cores. One that lags far
// more than its partners does all that it can. All that it serves leaves it again, as a reply or in a log, so what it
// sends is what it can serve. What it receives is not: that includes the writes that it refuses, again and again.
// journal/laggards.md has the figures.
#pragma once

#include <cstdint>

#include "base/time/clock.h"

namespace ferry {

class Laggard {
 public:
  // What is usual is the median of its partners. Rates are in any one unit.
  struct Reading {
    Duration lag{}, usual_lag{};
    std::uint64_t sent = 0, received = 0;
    std::uint64_t usual_rate = 0, usual_best_rate = 0;  // The busier way: now, and lately at best.
  };

  void add(const Reading& reading, Duration lease);  // Twice in a lease.
  bool is_far_behind() const;

 private:
  int score_ = 0;
};

}  // namespace ferry
