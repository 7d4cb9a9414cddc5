// Times the queue to each partner for which a stream or a log of this lane waits (core/conductor/lateness.h).
//
// The age of a write would not tell whether it waits for the primary or for the mirror. So once in a round a marker
// goes behind the writes, and the other lane answers it at once. Its wait is of two nodes alone, and includes flow
// control, both sockets, the link, and a lane without a core.
#pragma once

#include <map>

#include "core/lane/lane_context.h"

namespace ferry {

class QueueTimer {
 public:
  explicit QueueTimer(LaneContext& context) : context_(context) {}

  // In each round, for every stream and log, and then `on_round`.
  void note(NodeId node, ShardId shard, std::size_t unconfirmed) {
    if (unconfirmed == 0 || node == kNoNode || !context_.memory.entry(node).is_timed) return;
    auto& heaviest = heaviest_[node];
    heaviest = std::max(heaviest, {unconfirmed, shard});
  }
  // The longest waits must count before they end.
  void on_round(Instant now) {
    std::erase_if(unanswered_since_, [this](const auto& entry) { return !heaviest_.contains(entry.first); });
    for (const auto& [node, heaviest] : heaviest_) {
      const auto [since, is_first] = unanswered_since_.try_emplace(node, now);
      if (!is_first) context_.memory.entry(node).queue_wait.add(now - since->second);
      context_.send(node, wire::Marker{.sent_at = now, .shard = heaviest.second});
    }
    heaviest_.clear();
  }
  void on_answer(NodeId from, const wire::Marked& answer) {
    context_.memory.entry(from).queue_wait.add(context_.outbox.now() - answer.sent_at);
    unanswered_since_.erase(from);
  }

 private:
  LaneContext& context_;
  std::map<NodeId, std::pair<std::size_t, ShardId>> heaviest_;
  std::map<NodeId, Instant> unanswered_since_;
};

}  // namespace ferry
