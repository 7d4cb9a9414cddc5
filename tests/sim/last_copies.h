// Which nodes could still serve a shard, whatever the view remembers of them: those that had a whole copy when it last
// had two, for as long as nobody has written to it, or tried to. While one of them lives, the shard must not be lost.
//
// Once a new mirror has joined, writes are confirmed with no word to the event log, so nobody can know that there were
// none. From then on an old copy counts only while that mirror's node lives too.
#pragma once

#include "sim/agent.h"

namespace ferry::sim {

class LastCopies {
 public:
  explicit LastCopies(Surroundings& around) : around_(around) {}
  // The event log has just changed the shard's placement, so no agent has acted on that yet.
  void on_change(ShardId shard, const View& before);

 private:
  using Applied = std::map<NodeId, std::uint64_t>;  // How many of each node's writes a copy has.
  struct Copy {
    const Agent* agent;
    Applied applied;
    std::vector<std::pair<NodeId, Incarnation>> partners;  // The mirrors that have joined since it was left behind.
  };

  std::optional<Copy> copy_on(NodeId node, ShardId shard, const View& view) const;
  bool is_being_written(ShardId shard) const;

  Surroundings& around_;
  std::map<ShardId, std::vector<Copy>> copies_;
};

}  // namespace ferry::sim
