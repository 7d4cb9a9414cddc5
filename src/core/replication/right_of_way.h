// An experiment: which requests should wait while repairs need the links. FERRY_X_WAY chooses, by bits.
#pragma once
#include <cstdlib>
#include <set>
#include "core/view/view.h"
namespace ferry {
class RightOfWay {
 public:
  static int mode() { static int m = getenv("X_WAY") ? atoi(getenv("X_WAY")) : 0; return m; }
  void on_view(const View& view) {
    busy_.clear();
    for (std::uint32_t rank = 0; rank < view.layout().ranks(); ++rank) {
      const ShardId id = shard_of(Rank{rank}, false);
      const Placement shard = view.placement(id);
      if (!shard.is_being_repaired() || shard.mirror == kNoNode || !view.are_apart(shard.primary, shard.mirror)) continue;
      busy_.insert({view.node(shard.primary).machine, view.node(shard.mirror).machine});
      struck_.insert(id);
    }
    if (busy_.empty()) struck_.clear();
  }
  bool is_busy(const View& view, NodeId n) const { return n != kNoNode && busy_.contains(view.node(n).machine); }
  bool holds(const View& view, NodeId self, ShardId id) const {
    if (busy_.empty()) return false;
    const Placement shard = view.placement(id);
    if ((mode() & 1) && struck_.contains(id)) return true;
    return (mode() & 2) && (is_busy(view, self) || is_busy(view, shard.primary) || is_busy(view, shard.mirror));
  }
 private:
  std::set<std::uint64_t> busy_;
  std::set<ShardId> struck_;
};
}
