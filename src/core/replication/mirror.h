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
  [[nodiscard]] std::unique_ptr<Replica> on_entry(const wire::LogEntry& entry, Bytes payload);
  void on_invalid_entry(const wire::LogPosition& at);
  // Once for a batch of entries.
  void acknowledge();

 private:
  struct Refusal {
    NodeId origin;
    std::uint64_t sequence, index;
  };

  bool admit(const wire::LogPosition& at);
  // These fail, having changed nothing, if this node cannot do what the primary did.
  bool apply(const wire::LogWrite& write, Bytes payload);
  bool apply(const wire::LogCutOff& mark, Bytes payload);
  bool apply(const wire::LogBegin& begin, Bytes payload);
  bool apply(const wire::LogImage& image, Bytes payload);
  bool apply(const wire::LogFilter& filter, Bytes results);
  bool apply(const wire::LogEnd&, Bytes) { return true; }
  bool refuse_allocation(const wire::LogWrite& write);
  bool is_node(NodeId node) const { return raw(node) < context_.view->layout().nodes(); }
  void decline(std::uint64_t claimed_bytes = 0);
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
