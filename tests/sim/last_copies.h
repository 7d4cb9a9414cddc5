// Which nodes could still serve a shard, whatever the view remembers of them: those that had a whole copy when it last
// had two. While one of them lives, the shard must not be lost, whatever has been written since. So only two failures
// after a confirmation may lose it.
#pragma once

#include "sim/agent.h"

namespace ferry::sim {

class LastCopies {
 public:
  explicit LastCopies(Surroundings& around) : around_(around) {}
  // The event log has just changed the shard's placement, so no agent has acted on that yet.
  void on_change(ShardId shard, const View& before);

 private:
  Surroundings& around_;
  std::map<ShardId, std::vector<std::pair<NodeId, Incarnation>>> copies_;
};

}  // namespace ferry::sim
