// A lane's half of finding out whether data still moves between it and a peer. The conductor's half is path_monitor.h.
//
// A late answer proves nothing, since a request may be waiting for a stripe, a mirror or a lease. So the lane then
// holds a trial: it sends a probe, which the peer's lane echoes at once, whatever else it is waiting for. The
// trial stays open until an echo comes. On a slow link the probe queues behind earlier requests, so two things are
// reported as movement meanwhile: answers to those requests, and bytes on the connection. Those speak for every lane,
// since TCP can starve one connection on a full link for many seconds.
//
// Each new connection may carry some bytes and small messages, and yet never a large one. But a full link, too, makes
// connections time out. The difference is that its bytes keep coming. So those of a new connection's first lease do not
// count, and after many connections none do. Nor do any for a while after a damaged message: no full link causes that.
//
// Probes must not fill the link that they try. A connection keeps its order, so the late requests and their replies try
// it themselves, and a probe of one byte behind them tells the result. It is large only if a reset has lost them, or if
// the conductor asks for it.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "core/lane/lane_context.h"

namespace ferry {

// In NodeEntry::moved. The second has every lane's bit and one more. Above those are the Ways of large data.
inline constexpr std::uint32_t kWaysShift = kMaxLanes + 1, kBytesHaveMoved = (1u << kWaysShift) - 1;
static_assert(kWaysShift + 2 <= 32);

// A payload for a probe. It lasts for ever.
Bytes probe_filler(std::size_t bytes);

class PathProber {
 public:
  // For each node, the unanswered requests that were first sent to it before round `before(node)`.
  using Survey = std::function<std::map<NodeId, Unanswered>(const std::function<std::uint64_t(NodeId)>& before)>;

  explicit PathProber(LaneContext& context) : context_(context), bit_(1u << context.lane) {}

  void answer_roll_call();  // And opens the trials that the conductor has asked for.
  void on_round(const Survey& survey, std::set<NodeId> silent);  // Those have left some request waiting for a round.
  void on_view();
  void on_probe(NodeId from, Bytes payload);
  void on_echo(NodeId from, Bytes payload);
  void on_reset(NodeId node);
  bool any_open() const { return !open_.empty(); }

 private:
  struct Trial {
    std::uint64_t round;    // In which it was opened.
    std::size_t bytes;      // Of a large probe.
    bool is_large = false;  // Only the echo of such a one ends it.
    std::size_t ahead = 0;  // Earlier requests that were unanswered in the last round, or 0 if that is not known.
    std::uint64_t moved_bytes = 0;  // Outbox::bytes_moved, when that last rose by enough, plus idle rounds since.
    std::uint64_t seen_bytes = 0;   // The same, at the last look.
    std::int64_t outward = 0;       // PacketCounts::bytes_outward, when they last rose by enough.
    std::uint32_t resets_in_round = 0;
    std::uint32_t connections_lost = 0;   // Those that had carried more than small messages.
    std::uint64_t counts_bytes_from = 0;  // A round.
    std::uint64_t damaged = 0;            // NodeEntry::damaged, in the last round.
    bool lost = false;
  };
  // A path that has passed is not tried again while its oldest requests are being answered. It is only full.
  struct Rest {
    std::uint64_t until;  // A round.
    Unanswered::Oldest oldest;
  };
  void open(NodeId node, std::size_t largest_request, bool is_large);
  std::uint32_t take_movement(NodeId node, Trial& trial);  // For NodeEntry::moved.
  void send_probe(NodeId node, Trial& trial);
  void nudge(const std::set<NodeId>& nodes);
  void close(NodeId node);

  LaneContext& context_;
  const std::uint32_t bit_;  // This lane's, in NodeEntry::on_trial and NodeEntry::moved.
  std::map<NodeId, Trial> open_;
  std::map<NodeId, Rest> resting_;
  std::map<NodeId, std::uint64_t> reset_in_;       // The last round in which a connection with that node ended.
  std::map<NodeId, std::uint64_t> silent_rounds_;  // Since the last empty probe.
};

}  // namespace ferry
