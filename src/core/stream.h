// The origin's end of the traffic from this node to one shard.
//
//   submit ─► held (merging) ─► ready ─► numbered and sent ─► durable: the ops finish
//
// A write keeps its number and its bytes until it is durable. After a reset, a refusal or a failover everything
// unconfirmed is sent again, and the shard's filter drops what it has seen. So every write is applied exactly once.
#pragma once

#include <list>
#include <vector>

#include "core/backoff.h"
#include "core/lane_context.h"

namespace ferry {

class Stream {
 public:
  Stream(LaneContext& context, ShardId shard);

  void submit(const Work& work);
  // Numbers a write that a local rank has applied to this node's own copy. No other write may be queued.
  std::uint64_t adopt(const Work& work);

  void on_view();
  void on_reply(NodeId from, const Message& reply, Bytes payload);
  void on_reset(NodeId node);
  void on_alarm(Instant now);

  // Where the data of this reply belongs. Empty if it is no longer wanted.
  MutableBytes landing(NodeId from, const Message& reply);

  std::uint64_t acked() const { return acked_; }
  // Whether a copy whose filter has reached `applied` holds every write submitted so far.
  bool is_covered_by(std::uint64_t applied) const { return held_.empty() && ready_.empty() && applied == numbered_; }
  // The node that has left this stream waiting since the last call, if any.
  NodeId take_silent_node();

 private:
  // One request on the wire, and the ops that ride on it: accumulates merged into it, or gets of the same range.
  struct Request {
    Work work;
    std::vector<Work> riders;
    std::uint64_t sequence = 0;  // A write's own number, or the last that a get must see.
    std::uint64_t tag = 0;       // Names a get; new each time it is sent, so that a late reply matches nothing.
    ferry_status warning = FERRY_OK;
    NodeId lent_to = kNoNode;

    bool carries(std::uint32_t seat) const;
  };
  using Requests = std::list<Request>;

  bool share_fetch(const Work& get);
  bool merge(const Work& write);
  bool is_ahead(const Action& action) const;
  void release_held();
  void pump();
  void transmit(Request& request);
  bool may_lend(Request& request);
  void give_up();
  void suspend();
  void resend();
  void on_durable(std::uint64_t sequence, Bytes results);
  void on_data(const Message& reply, Bytes payload);
  void finish(Requests& list, Requests::iterator request, Result result);
  bool can_send() const { return placement_.phase == Phase::serving && resume_at_ == kNever; }
  bool is_current(NodeId from, const Message& reply) const {
    return from == placement_.primary && reply.epoch == placement_.epoch;
  }

  LaneContext& context_;
  const ShardId shard_;
  Placement placement_;

  // Invariant: a held write is the latest op of every rank that it carries, so holding it reorders nothing.
  Requests held_, ready_;
  Requests writes_;  // Numbered acked_ + 1 to numbered_.
  Requests gets_;
  std::uint64_t acked_ = 0, numbered_ = 0, last_tag_ = 0;
  std::size_t in_flight_ = 0;  // The weight of writes_.

  std::uint32_t attempt_ = 0;
  Instant resume_at_ = kNever;  // Otherwise, nothing is sent until then.
  Instant lost_at_ = kNever;
  Backoff backoff_ = kResendBackoff;
  bool heard_ = true;
};

}  // namespace ferry
