// Finds out whether this node was still in the job when it was given a sealed get.
//
// Sealed bytes hold until an unsealing, and none ends without this node unless it has been expelled. Its clock cannot
// rule that out, since a machine may be frozen together with its clock. So LaneContext holds each sealed get that has
// its bytes, until somebody who would know of that has answered a later question. That is the event log, or a fellow:
// a node of another machine that has the other copy of some shard, in the views of both. Other machines may have been
// frozen and expelled along with this one, but the last holders of a shard never are.
//
// One question serves all gets that wait. A node without fellows takes the word of any other machine.
#pragma once

#include "core/lane/lane_context.h"

namespace ferry {

class Vouchers {
 public:
  explicit Vouchers(LaneContext& context) : context_(context) {}

  void on_view();
  void on_question(NodeId from, const wire::AskVouch& question);
  void on_answer(NodeId from, const wire::Vouch& answer);
  void poll(Instant now);

 private:
  struct Question {
    std::uint64_t serial = 0;  // Of the last op before it.
    Instant asked_at;
  };

  void find_fellows();
  bool can_vouch(NodeId node) const;
  NodeId next_from(NodeId node) const;  // That can vouch, around the ring; or none.
  void ask_node(Instant now);
  void ask_log(Instant now);
  Duration patience() const { return std::min<Duration>(50ms, context_.view->rules().lease / 8); }

  LaneContext& context_;
  std::vector<bool> is_fellow_, has_fellow_;  // By node.
  NodeId voucher_ = kNoNode;
  bool is_voucher_late_ = false;  // The log is asked as well, until some node answers.
  std::optional<Question> to_node_, to_log_;
};

}  // namespace ferry
