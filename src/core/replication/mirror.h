// The mirror of one shard in one epoch. It applies the log in order and at once: it takes no lock and keeps no queue,
// so two nodes that mirror each other can never wait for each other.
#pragma once

#include "core/lane/lane_context.h"
#include "core/replication/replica.h"

namespace ferry {

class Mirror {
 public:
  // With a `whole` copy it follows on from that. With null it builds a new one from a repair.
  Mirror(LaneContext& context, ShardId shard, const Placement& placement, Replica* whole);

  // Returns the new copy, once, when its repair is complete. The caller must keep it while this mirror lives.
  [[nodiscard]] std::unique_ptr<Replica> on_entry(const Message& entry, Bytes payload);
  // Once for a batch of entries.
  void acknowledge();

 private:
  struct Refusal {
    NodeId origin;
    std::uint64_t sequence, index;
  };

  bool apply(const Message& entry, Bytes payload);
  bool refuse_allocation(const Message& entry);
  void decline(const Message& entry);
  void propose(EventKind kind, std::uint64_t too_large = 0);

  LaneContext& context_;
  const ShardId shard_;
  const Placement placement_;
  std::unique_ptr<Replica> incomplete_;
  Replica* replica_;  // Null after declining.
  std::uint64_t applied_ = 0;
  std::vector<Refusal> refusals_;  // Every acknowledgement repeats them, until their origin is known to have heard.
  bool owes_ack_ = false;
};

}  // namespace ferry
