// Kills a rank that a signal has stopped, once it has held up a collective for FERRY_GIVE_UP. The others then go on as
// after any failure, and its memory stays. A rank that computes, or that a debugger holds, is left alone.
// The same befalls a rank that has given up a wait and stays to read. Whoever waits for it can reach the data too.
//
// Nothing less than a kill will do: the rank may have been stopped amid a store into shared memory.
#pragma once

#include <map>
#include <string>

#include "agent/rank_listener.h"
#include "core/conductor/conductor.h"

namespace ferry {

class StoppedRanks {
 public:
  StoppedRanks(const Conductor& conductor, const RankListener& ranks, const NodeMemory& memory)
      : conductor_(conductor), ranks_(ranks), memory_(memory) {}

  // It needs no alarm, since the queries of the round wake the agent.
  void poll(Instant now);

 private:
  struct Stop {
    std::string switches;  // Of context. They tell whether it has run between two looks.
    Duration held_up;
  };

  const Conductor& conductor_;
  const RankListener& ranks_;
  NodeMemory memory_;
  Instant looked_at_{};
  std::map<pid_t, Stop> stops_;
};

}  // namespace ferry
