// Finds a repair that crawls because of its receiver, so that another node gets it.
//
// That throws away what has been sent. So it is done only if most other repairs have ended, this one has far to go, and
// this node has sent many times as fast. If its repairs to two machines crawl, the fault is its own. It may be even so,
// and so each shard gets one such try. journal/dealing.md has the figures.
#pragma once

#include <map>

#include "core/conductor/traffic.h"
#include "core/conductor_part.h"

namespace ferry {

class Stragglers : ConductorPart {
 public:
  using ConductorPart::ConductorPart;

  void on_view();
  void poll(Instant now);  // Many times in a lease.
  // Whether the shard's new mirror should be replaced. That is true only once, until the shard serves again.
  bool take(ShardId id, Instant now);
  bool may_replace(NodeId receiver, NodeId other) const;  // Any node may replace none.

 private:
  // A repair that this node sends.
  struct Copy {
    std::uint32_t epoch = 0;
    NodeId receiver = kNoNode;
    Instant began;
    bool was_taken = false;
  };

  bool crawls(ShardId id, const Copy& copy, Instant now) const;

  std::map<ShardId, Copy> copies_;
  std::size_t repairs_ = 0, most_repairs_ = 0;  // Of the whole job, since it last had none.
  Traffic traffic_;
  std::uint64_t best_rate_ = 0;
};

}  // namespace ferry
