// Whether the silence of others says something about them, or only about this node.
#pragma once

#include "core/liveness/watchdog.h"

namespace ferry {

class Hearing : ConductorPart {
 public:
  Hearing(const ConductorPart& part, const Liveness& liveness, const PathMonitor& paths, const Watchdog& watchdog)
      : ConductorPart(part), liveness_(liveness), paths_(paths), watchdog_(watchdog) {}

  void poll(Instant now, bool store_is_up, Instant store_heard_at);

  // Enough to move a shard, which can be undone.
  bool is_trusted() const { return trusted_; }
  // Enough to expel a node. For that it must not have been in doubt lately either.
  bool is_beyond_doubt(Instant now) const { return trusted_ && now >= cleared_at_ && !paths_.are_mending(now); }
  bool was_suspect_lately(Instant now) const { return now < suspect_until_; }  // A blocked path may be its own fault.
  bool may_be_going_deaf(Instant now) const;

 private:
  bool misses_most_holders(Instant now) const;
  bool is_deaf(const Witnesses& witnesses, Instant now, bool store_is_up) const;
  Duration length_of_doubt(Instant now) const;
  bool may_lose_most(const Witnesses& witnesses, Instant now, const std::function<bool(NodeId)>& is_fading) const;

  const Liveness& liveness_;
  const PathMonitor& paths_;
  const Watchdog& watchdog_;
  Instant doubt_from_ = kNever, doubt_until_, unexplained_until_, suspect_until_, cleared_at_;
  bool trusted_ = false;
};

}  // namespace ferry
