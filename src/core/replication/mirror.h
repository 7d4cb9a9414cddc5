// The receiving end of one log. It applies the entries in order and at once: it takes no lock and keeps no queue,
// so two nodes that mirror each other can never wait for each other.
#pragma once

#include "core/lane/lane_context.h"
#include "core/replication/old_copies.h"
#include "core/replication/repair.h"

namespace ferry {

class Mirror {
 public:
  enum class Role {
    mirror,      // Of the shard, in one epoch. The replica is whole, or else empty and about to be repaired.
    third_copy,  // The replica is empty. Nobody waits for this log, until a LogJoin makes this node a mirror.
    rejoiner,    // The replica was dormant, and may lack some of the tail.
  };
  // What an entry has brought about. After `failed` or `ahead`, nothing is applied or acknowledged any more.
  enum class Step { none, joined, whole, failed, ahead };

  // `epoch` may name a transfer. A rejoiner takes out of `tail` the writes that the sender turns out to have.
  Mirror(LaneContext& context, OldCopies& old_copies, ShardId shard, NodeId sender, std::uint32_t epoch, Role role,
         Replica& replica, Tail& tail);

  bool listens_to(NodeId from, std::uint32_t epoch) const { return from == sender_ && epoch == epoch_; }
  [[nodiscard]] Step on_entry(const wire::LogEntry& entry, Bytes payload);
  [[nodiscard]] Step on_invalid_entry(const wire::LogPosition& at);
  // Once for a batch of entries.
  void acknowledge();

 private:
  enum class State {
    following,  // The replica is whole, or no repair has begun.
    filling,    // It has absent blocks, or may yet be told that it has all.
    failed,
  };
  struct Refusal {
    NodeId origin;
    std::uint64_t sequence, index;
  };

  bool admit(const wire::LogPosition& at);
  Step fail();
  // These fail if this node cannot do what the sender did. The copy then stands as it did before the entry.
  bool apply(const wire::LogWrite& write, Bytes payload);
  bool apply(const wire::LogCutOff& cut_off, Bytes);
  bool apply(const wire::LogBegin& begin, Bytes table);
  bool apply(const wire::LogImage& image, Bytes payload);
  bool apply(const wire::LogFilter& filter, Bytes results);
  bool apply(const wire::LogTail& write, Bytes payload);
  bool apply(const wire::LogJoin&, Bytes);
  bool apply(const wire::LogChunk& chunk, Bytes bytes) {
    return replica_.fill(chunk, wire::unpack_image(bytes, chunk.format).bytes());
  }
  bool apply(const wire::LogDigest& digest, Bytes);
  bool apply(const wire::LogEnd&, Bytes);
  bool can_gather_more() const;
  bool may_be_ahead();
  bool apply(const wire::LogHandOver&, Bytes) { return false; }  // Its holding deals with that.
  bool refuse_allocation(const wire::LogWrite& write);
  bool is_node(NodeId node) const { return raw(node) < context_.view->layout().nodes(); }

  LaneContext& context_;
  OldCopies& old_copies_;
  const ShardId shard_;
  const NodeId sender_;
  const std::uint32_t epoch_;
  Role role_;
  Replica& replica_;
  Tail& tail_;
  State state_ = State::following;
  std::uint64_t applied_ = 0;
  std::vector<Refusal> refusals_;  // Every acknowledgement repeats them, until their origin is known to have heard.
  std::vector<std::uint64_t> matches_;          // These are listed once. If that is lost, the bytes are sent after all.
  std::map<NodeId, std::uint64_t> sender_has_;  // In a rejoin: its filter, as it was before its own tail.
  bool owes_ack_ = false;
};

}  // namespace ferry
