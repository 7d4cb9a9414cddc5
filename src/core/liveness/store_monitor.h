// Finds nodes that have lost the view store while this one has not. Such a node answers pings and echoes probes, but it
// hears of no failure and can report none, so the job would wait for it for ever. In the end it counts as silent.
#pragma once

#include "core/liveness/path_monitor.h"

namespace ferry {

class StoreMonitor : ConductorPart {
 public:
  StoreMonitor(const ConductorPart& part, const Liveness& liveness) : ConductorPart(part), liveness_(liveness) {}

  // Returns whether the pong must be ignored. `store_is_up` is this node's own experience.
  bool on_pong(NodeId from, bool lacks_store, bool store_is_up, Instant now);
  // For so long that it cannot just be hearing of the store's return later than this node.
  bool has_lost_store(NodeId node) const { return strays_.contains(node) && strays_.at(node).lost_for >= lease(); }
  // Only its answers can tell that such a node has the store again. If it lacks it for its load, more
  // pings would keep it so.
  void add_watched(std::set<NodeId>& others, Instant now) const {
    for (const auto& [node, stray] : strays_)
      if (!liveness_.strain().vouches_for(node, 2 * lease(), now)) others.insert(node);
  }

 private:
  struct Stray {
    Duration lost_for{};  // Not counting its pauses, or ours.
    Instant heard_at;
  };
  // A store that some nodes cannot reach may well come back, and until something fails it is not missed.
  Duration patience() const { return stall_limit(view_.rules()) + 2 * view_.rules().expel; }

  const Liveness& liveness_;
  std::map<NodeId, Stray> strays_;
};

}  // namespace ferry
