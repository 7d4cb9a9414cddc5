// What becomes of the copies that one lane gives up.
#pragma once

#include "core/lane/lane_context.h"
#include "core/replication/replica.h"

namespace ferry {

class OldCopies {
 public:
  explicit OldCopies(LaneContext& context) : context_(context) {}
  ~OldCopies();

  // A copy that a local rank is still inside is kept until the rank has left. If the shard `may_return`, and no rank
  // is inside a write, all but the pages of open accesses are left behind for a while.
  void give_up(ShardId shard, std::unique_ptr<Replica> replica, bool may_return);
  std::unique_ptr<Leftovers> take_leftovers(ShardId shard);  // Null if there are none.

  void evict(std::uint32_t local_rank);
  void tidy(Instant now);
  bool empty() const { return occupied_.empty() && left_over_.empty(); }

 private:
  struct Kept {
    std::unique_ptr<Leftovers> leftovers;
    Instant until;
  };

  LaneContext& context_;
  std::vector<std::unique_ptr<Replica>> occupied_;
  std::map<ShardId, Kept> left_over_;
};

}  // namespace ferry
