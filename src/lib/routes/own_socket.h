// On a small job, a rank sends its gets straight to the lane that serves them, which saves two hand-overs and a copy.
// This class decides which gets go that way, and keeps the connections. The ledger's mutex guards it.
#pragma once

#include <map>

#include "lib/routes/lane_connection.h"

namespace ferry {

class DirectGets {
 public:
  explicit DirectGets(const Attachment& attachment);

  // To be asked once about each get. `others` counts the gets under way.
  bool suit(const Action& get, std::size_t others);
  // Starts the get and gives its connection, or gives null, and then it is for the agent. This rank must have no
  // unfinished write that the get has to see. `into` is as in Shortcut::start.
  Shortcut* start(Op& op, MutableBytes into);
  void receive();  // On all connections.

 private:
  void collect_connections();

  const Attachment& attachment_;
  const bool on_;
  std::map<DialRequest, Shortcut> shortcuts_;  // Made on demand, and never removed.
  std::size_t calm_gets_;                      // Small gets since the last that found many under way.
  Instant collect_at_;
};

}  // namespace ferry
