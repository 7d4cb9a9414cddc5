// How long the standby (agent/standby.h) serves the event log, once node 0's agent has ended.
//
// It has no ranks and no launcher, and nothing tells it a cut from the end of the job. So only a signed word from a
// node with ranks keeps it, and it leaves after FERRY_EXPEL without one. It leaves sooner if no such node is left.
// A word is a question to the log or an answer to the standby's call, since a fault may stop either alone.
#pragma once

#include <algorithm>
#include <vector>

#include "core/view/view.h"

namespace ferry {

class Vigil {
 public:
  static constexpr Duration kLookEvery = 250ms;
  // For agents to call again and hear the last events, and for a word to come once a cut has ended.
  static constexpr Duration kGrace = 1s;

  Vigil(const View& view, Instant now) : view_(view), looked_at_(now) {}

  // Those whose word counts.
  [[nodiscard]] std::vector<NodeId> nodes_with_ranks() const {
    std::vector<NodeId> nodes;
    for (std::uint32_t index = 1; index < view_.layout().nodes(); ++index)
      if (has_ranks(NodeId{index})) nodes.push_back(NodeId{index});
    return nodes;
  }

  void on_word(NodeId from) {
    if (has_ranks(from)) silence_ = {};
  }

  // To be asked every kLookEvery. `exited` has the nodes whose agents are known to have ended.
  bool stays(Instant now, const std::vector<NodeId>& exited) {
    // A long gap means that this process was stopped, which says nothing about the others.
    const Duration elapsed = std::min(now - looked_at_, 2 * kLookEvery);
    looked_at_ = now;
    served_ += elapsed;
    silence_ += elapsed;
    if (!view_.started()) return false;  // Node 0 is needed for that.
    if (served_ < kGrace) return true;
    const auto has_exited = [&](NodeId node) { return std::ranges::find(exited, node) != exited.end(); };
    return silence_ < view_.rules().expel + kGrace && !std::ranges::all_of(nodes_with_ranks(), has_exited);
  }

 private:
  [[nodiscard]] bool has_ranks(NodeId node) const {
    return node != NodeId{0} && view_.node(node).is_busy() && !view_.node(node).deserted;
  }

  const View& view_;
  Instant looked_at_;
  Duration served_{}, silence_{};
};

}  // namespace ferry
