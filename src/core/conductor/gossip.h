// Carries the event log from agent to agent, as far as its last move. Once any node acts on a move, the shard serves
// only those who know of it, and the store may tell one node and then fail. The end of an invitation counts as a move,
// since a primary that has proposed one waits for the invited node until it hears of either. So does the end of a
// repair, which the new mirror records and its primary waits for. So does a failure, since a shard serves only nodes
// that know of the same failures.
//
// Every agent has a prefix of the same log, so it does not matter who delivers an event first. Each ping says how long
// its sender's prefix is. The two holders of a shard do not wait for a ping, but tell each other at once. Nor
// does a node that has news and no store: it tells all its partners.
//
// Only the latest events are kept: enough to move every shard twice. A node that is further behind needs the store.
#pragma once

#include <deque>
#include <set>
#include <span>
#include <utility>
#include <vector>

#include "core/outbox.h"

namespace ferry {

class Gossip {
 public:
  Gossip(Outbox& outbox, std::size_t shards) : outbox_(outbox), most_kept_(1024 + 8 * shards) {}

  // Keeps those of the events that are news, if they follow on from what is known, and returns whether there were any.
  // `first` is their position in the log.
  bool learn(std::span<const Event> events, std::size_t first);
  bool has_news() const { return !news_.empty(); }
  std::vector<Event> take_news() { return std::exchange(news_, {}); }  // Each must then be recorded, in order.
  void record(const Event& event, bool is_move);
  std::uint32_t known() const { return forgotten_ + log_.size() + news_.size(); }

  void announce(NodeId to) { outbox_.send(to, wire::Rumour{.first = known(), .last_move = last_move_}, {}); }
  void help(NodeId node, std::uint32_t known_there);
  // As PathMonitor::jammed. These are sent no events, since even a rumour may be too large for their paths.
  void set_jammed(std::set<NodeId> nodes) { jammed_ = std::move(nodes); }

 private:
  Outbox& outbox_;
  const std::size_t most_kept_;
  std::deque<Event> log_;
  std::vector<Event> news_;
  std::set<NodeId> jammed_;
  std::uint32_t forgotten_ = 0, last_move_ = 0;
};

}  // namespace ferry
