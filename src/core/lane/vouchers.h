// Finds out whether this node was still in the job when one of its ranks began a sealed get.
//
// Sealed bytes hold until an unsealing, and none ends without this node unless it has been expelled. Its clock cannot
// rule that out, since a machine may be frozen together with its clock. So such a get has a ticket
// (memory/ops/horizon.h), which somebody who would know of that proves by answering a later question. That is the event
// log, or all other holders of any one mirrored shard, if none knows of a later placement of it.
// Any number of machines may have been frozen and expelled along with this one. But a shard leaves its holders only if
// one of them sees it go, and its last holders are never expelled. Without such a shard only the log counts.
//
// One question serves all gets that wait. Mostly it is about a general shard of this node, and so goes to one other.
// The next waits for its answer, unless the round trip is long.
#pragma once

#include <array>
#include <map>

#include "core/lane/lane_context.h"
#include "core/lane/prover.h"

namespace ferry {

inline wire::Tenure tenure_of(const Placement& shard) { return {shard.epoch, shard.transfers}; }
// How long an answer is awaited before somebody else is asked.
inline Duration patience_for_vouchers(const View& view) { return std::min<Duration>(50ms, view.rules().lease / 8); }

class Vouchers {
 public:
  explicit Vouchers(LaneContext& context) : context_(context), prover_(context.inbox.horizon, context.outbox) {}

  void on_view();
  void on_question(NodeId from, const wire::AskVouch& question);
  void on_answer(NodeId from, const wire::Vouch& answer);
  void poll(Instant now);
  bool has_new_tickets() const { return prover_.has_new_tickets(); }

 private:
  struct Question {
    std::uint64_t serial = 0;  // The lane's last before it.
    Instant asked_at;
  };
  struct Panel {
    std::array<NodeId, 6> nodes{};
    std::size_t count = 0;

    const NodeId* begin() const { return nodes.data(); }
    const NodeId* end() const { return nodes.data() + count; }
  };

  wire::Tenure tenure_of(Rank rank) const;
  Panel panel_of(Rank rank) const;  // Who must answer about its shard. If nobody, the shard is of no use.
  std::uint64_t answered_by(NodeId node, Rank rank) const;  // The last serial, in the shard's present tenure.
  void choose_shard(std::uint32_t from_rank);
  void shun(NodeId silent, Instant now);
  void send_question(std::uint64_t serial);
  void ask_nodes(Instant now);
  void ask_log(Instant now);
  Duration patience() const { return patience_for_vouchers(*context_.view); }

  LaneContext& context_;
  Prover prover_;
  bool doubts_membership_ = false;  // As in NodeHeader.
  std::optional<Rank> chosen_;      // Questions are about its shard.
  std::map<std::pair<Rank, NodeId>, wire::Vouch> answers_;
  std::vector<Instant> shunned_until_;  // By node.
  bool should_choose_ = false;          // One of those has answered after all.
  bool is_voucher_late_ = false;        // The log is asked as well, until some panel has answered.
  std::optional<Question> to_nodes_, to_log_;
};

}  // namespace ferry
