// The origin's end of the traffic from this node to one shard.
//
//   submit ─► held (merging) ─► ready ─► numbered and sent ─► durable: the ops finish
//
// A write keeps its number and its bytes until it is durable. After a reset or a failover everything unconfirmed is
// sent again, and the shard's filter drops what it has seen. So every write is applied exactly once. After a refusal
// only what was refused is sent again, and no faster than answers come (throttle.h).
//
// A primary puts off a request for bytes that a stalled rank is writing. That uses up a write's number, and the write
// is set aside with all later ones of its rank, to be numbered anew. So other ranks of this node pass it.
// Their gets also pass the writes that a primary holds back for want of a second copy.
#pragma once

#include <list>
#include <map>
#include <vector>

#include "base/time/backoff.h"
#include "core/lane/lane_context.h"
#include "core/lane/mirror_witnesses.h"
#include "core/lane/throttle.h"

namespace ferry {

class Stream {
 public:
  static constexpr std::size_t kLookBack = 32;  // Finding a partner is worth only a bounded search.

  Stream(LaneContext& context, MirrorWitnesses& witnesses, ShardId shard);
  Stream(const Stream&) = delete;

  void submit(const Work& work);
  // Numbers a write that a local rank has applied to this node's own copy. No other write may be queued.
  std::uint64_t adopt(const Work& work);

  // A rank that has died must be reported even if its writes are blocked for good, so those are dropped.
  void drop_blocked_writes(std::uint32_t local_rank);

  [[nodiscard]] bool on_view();  // False once the memory that it led to is gone. The stream is then of no further use.
  void on_data(NodeId from, const wire::Data& data, Bytes payload);
  void on_durable(NodeId from, const wire::Durable& durable, Bytes results);
  void on_retry(NodeId from, const wire::Retry& retry);
  void on_repair_steps(NodeId from, const wire::RepairSteps& news);
  // Of the gets that lack only the mirror's word, it ends those that now have it, and repeats those that wait in vain.
  void settle_witnessed_gets();
  void on_reset(NodeId node);
  void on_alarm(Instant now);
  void on_round();  // Before LaneContext::late_answers is cleared.

  // Where the data of this reply belongs. Empty if it is no longer wanted.
  MutableBytes landing(NodeId from, const wire::Data& data, std::size_t bytes);

  // It has no request and no timer, so alarms, rounds and resets mean nothing to it.
  bool is_at_rest() const {
    return is_idle() && aside_.empty() && returned_.empty() &&
           std::min({resume_at_, retry_blocked_at_, ask_at_, witness_due_}) == kNever;
  }
  ShardId shard() const { return shard_; }
  std::size_t weight() const { return in_flight_ + gets_.size(); }  // Of what awaits an answer.
  std::uint64_t acked() const { return acked_; }
  bool is_full() const { return in_flight_ >= context_.limits.stream_window; }
  // Whether a copy whose filter has reached `applied` holds every write submitted so far.
  bool is_covered_by(std::uint64_t applied) const {
    return held_.empty() && ready_.empty() && returned_.empty() && wire::reached_for(numbered_, applied) == numbered_;
  }
  // The node that has left this stream waiting since the last call, if any.
  NodeId take_silent_node();
  // The node that must answer what has been sent, if any; and those requests that were first sent before a round.
  NodeId awaited_node() const { return placement_.serves() ? placement_.primary : kNoNode; }
  void add_unanswered(std::uint64_t before, Unanswered& unanswered) const;

 private:
  // One request on the wire, and the ops that share it: accumulates merged into it, or gets of the same range.
  struct Request {
    Work work;
    std::vector<Work> merged;
    std::uint64_t sequence = 0;  // A write's own number, or the last that a get must see.
    std::uint64_t tag = 0;       // Names a get; new each time it is sent, so that a late reply matches nothing.
    std::uint64_t round = 0;     // LaneContext::round when it was first sent.
    std::uint64_t acked = 0;     // As of when it got its `sequence`.
    bool was_blocked = false;
    bool has_witness = false;  // As in wire::Get.
    // Once the primary has answered this sending of a get: what it said, and how long the mirror may still take.
    std::int64_t status = FERRY_OK;
    Instant witness_due = kNever;
    // A sum is plain while it gathers terms. If any was packed, so is the sum when it goes.
    bool wants_packing = false;
    Payload unmerged;  // The first op's own terms, once others are merged in. Kept only where a write can be put off.
    Loan loan;

    bool carries(std::uint32_t local_rank) const;
    std::size_t reply_weight() const { return weight_of(work.action.bytes); }  // Of a get.
  };
  using Requests = std::list<Request>;

  bool share_fetch(const Work& get);
  bool merge(const Work& write);
  bool is_ahead(const Action& action) const;
  void release_held();
  void pump();
  void let_gets_pass();
  bool must_wait_aside(const Request& request) const;
  void set_next_aside();
  void note_aside(Requests::iterator first);  // It and those after it are new in aside_.
  bool unmerge(Requests& list, Requests::iterator sum);
  void put_off(Requests& list, Requests::iterator request, std::int64_t reason);
  void retry_blocked();
  void transmit(Request& request);
  void transmit_fresh(Request& write);
  Message message_for(const Request& request) const;
  Payload payload_of(const Work& work) const;
  void follow_repair();
  void note_progress();
  void give_up();
  void take_back_writes(std::uint64_t first);
  void take_back_get(Requests::iterator get);
  void pause();
  void start_over();
  void resume();
  void send_unsent();
  void end_get(Requests::iterator get);
  void finish(Requests& list, Requests::iterator request, Result result);
  bool is_waiting() const { return !writes_.empty() || !gets_.empty() || !unsent_gets_.empty(); }
  bool waits_since_before(std::uint64_t round) const;
  bool is_idle() const { return held_.empty() && ready_.empty() && !is_waiting(); }
  std::uint64_t sent() const { return unsent_ == writes_.end() ? numbered_ : unsent_->sequence - 1; }
  bool is_returning() const { return acked_ < put_off_until_; }
  bool is_retrying() const { return !writes_.empty() && writes_.back().was_blocked; }
  bool can_send() const { return placement_.serves() && resume_at_ == kNever; }
  bool is_current(NodeId from, std::uint32_t epoch) const {
    return from == placement_.primary && epoch == placement_.epoch;
  }

  LaneContext& context_;
  MirrorWitnesses& witnesses_;
  const ShardId shard_;
  Placement placement_;

  // Invariant: a held write is the latest op of every rank that it carries, so holding it reorders nothing.
  Requests held_, ready_;
  Requests writes_;                            // Numbered acked_ + 1 to numbered_.
  Requests::iterator unsent_ = writes_.end();  // It and those after it are not on their way.
  Requests gets_, unsent_gets_;
  Throttle write_throttle_, get_throttle_;  // They count the writes before unsent_, and gets_.
  // For any one rank, the order of its writes is: aside_, returned_, writes_, ready_, held_.
  Requests aside_;     // Blocked, or waiting for a request that is. No write here is merged.
  Requests returned_;  // Writes that were put off only for being behind another.
  std::map<std::uint32_t, std::vector<ByteRange>> writes_aside_;  // The bytes of those in aside_, by local rank.
  std::vector<ByteRange> blocked_;  // And of the first few requests there that were blocked.
  // Every write up to this number is put off, once one before it has been. Nothing is sent until all are back.
  std::uint64_t put_off_until_ = 0;
  std::uint64_t acked_ = 0, numbered_ = 0, last_tag_ = 0;
  std::size_t in_flight_ = 0;  // The weight of writes_.

  std::uint32_t attempt_ = 0;
  std::uint64_t attempt_from_ = 0;  // Writes with lower numbers were last sent in earlier attempts.
  Instant resume_at_ = kNever;      // Otherwise, nothing is sent until then.
  Instant retry_blocked_at_ = kNever;
  Instant witness_due_ = kNever;  // No later than that of any of gets_.
  Instant ask_at_ = kNever;  // How far the repair has come.
  std::uint64_t repair_steps_ = 0;
  std::uint64_t progress_noted_in_ = 0;  // LaneContext::round.
  bool is_blocked_ = false;              // From when a request is blocked until one that was has finished.
  Backoff blocked_backoff_ = kResendBackoff;
  Backoff backoff_ = kResendBackoff;
  bool heard_ = true;
};

}  // namespace ferry
