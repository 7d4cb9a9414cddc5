// Times the queue to each partner for which a stream or a log of this lane waits (core/conductor/lateness.h).
//
// The age of a write would not tell whether it waits for the primary or for the mirror. So once in a round a marker
// goes behind the writes, and the other lane answers it at once. Its wait is of two nodes alone, and includes flow
// control, both sockets, the link, and a lane without a core.
//
// One small marker seldom meets a lost packet, though most large writes on a lossy link do. So its wait counts as no
// less than what the connection's losses cost such a write. That counts even in a round that finds no write waiting.
#pragma once

#include <map>

#include "core/lane/lane_context.h"

namespace ferry {

class QueueTimer {
 public:
  explicit QueueTimer(LaneContext& context) : context_(context) {}

  // In each round, for every stream and log, and then `on_round`.
  void note(NodeId node, ShardId shard, std::size_t unconfirmed) {
    if (node == kNoNode || !context_.memory.entry(node).is_timed) return;
    auto& heaviest = heaviest_[node];
    heaviest = std::max(heaviest, {unconfirmed, shard});
  }
  // The longest waits must count before they end.
  void on_round(Instant now) {
    for (const auto& [node, heaviest] : heaviest_) {
      losses_[node].read(context_.outbox.packets(node), now);
      if (heaviest.first == 0 && cost_of_losses(node, now) > Duration{}) add_wait(node, now, now);
    }
    std::erase_if(heaviest_, [](const auto& entry) { return entry.second.first == 0; });
    std::erase_if(unanswered_since_, [this](const auto& entry) { return !heaviest_.contains(entry.first); });
    for (const auto& [node, heaviest] : heaviest_) {
      const auto [since, is_first] = unanswered_since_.try_emplace(node, now);
      if (!is_first) add_wait(node, since->second, now);
      context_.send(node, wire::Marker{.sent_at = now, .shard = heaviest.second});
    }
    heaviest_.clear();
  }
  void on_answer(NodeId from, const wire::Marked& answer) {
    add_wait(from, answer.sent_at, context_.outbox.now());
    unanswered_since_.erase(from);
  }

 private:
  struct Losses {
    static constexpr std::uint64_t kLeastPackets = 64;
    static constexpr Duration kIfAllAreLost = 20 * 200ms;  // The packets of a write, and TCP's least timeout.

    PacketCounts counts;
    Instant read_at;
    Duration cost{};

    // A new connection counts afresh, and a loss is taken back if its packet was only late.
    void read(const PacketCounts& latest, Instant now) {
      if (latest.sent < counts.sent) counts = {};
      const std::uint64_t sent = latest.sent - counts.sent, lost = latest.lost - std::min(latest.lost, counts.lost);
      if (sent >= kLeastPackets) *this = {latest, now, kIfAllAreLost / std::int64_t(sent) * std::int64_t(lost)};
    }
  };

  Duration cost_of_losses(NodeId node, Instant now) {
    const Losses& losses = losses_[node];
    return now < losses.read_at + context_.view->rules().lease ? losses.cost : Duration{};
  }
  void add_wait(NodeId node, Instant since, Instant now) {
    context_.memory.entry(node).queue_wait.add(std::max(now - since, cost_of_losses(node, now)));
  }

  LaneContext& context_;
  std::map<NodeId, std::pair<std::size_t, ShardId>> heaviest_;
  std::map<NodeId, Instant> unanswered_since_;
  std::map<NodeId, Losses> losses_;
};

}  // namespace ferry
