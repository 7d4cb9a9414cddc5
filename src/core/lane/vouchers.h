// Finds out whether this node was still in the job when it was given a sealed get.
//
// Sealed bytes hold until an unsealing, and none ends without this node unless it has been expelled. Its clock cannot
// rule that out, since a machine may be frozen together with its clock. So LaneContext holds each sealed get that has
// its bytes, until somebody who cannot have frozen with this node has answered a later question. That is a node of
// another machine, which answers only those that it takes for live, or else the event log.
//
// One question serves all gets that wait, and so does any get that another machine has answered.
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

  NodeId next_from(NodeId node) const;  // That can vouch, around the ring; or none.
  void ask_node(Instant now);
  void ask_log(Instant now);
  Duration patience() const { return std::min<Duration>(50ms, context_.view->rules().lease / 8); }

  LaneContext& context_;
  NodeId voucher_ = kNoNode;
  bool is_voucher_late_ = false;  // The log is asked as well, until some node answers.
  std::optional<Question> to_node_, to_log_;
};

}  // namespace ferry
