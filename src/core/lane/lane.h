// One share of a node's data traffic. A shard belongs to the same lane on every node, and lanes share nothing but the
// heap. This class gives each message and op to the stream, primary or mirror that it concerns.
#pragma once

#include <map>

#include "core/lane/holding.h"
#include "core/lane/queue_timer.h"
#include "core/lane/sealed_gets.h"
#include "core/lane/streams.h"
#include "core/lane/vouchers.h"
#include "core/liveness/path_prober.h"

namespace ferry {

// Its owner is the agent's LaneShell, or the simulator. That calls on_view first, with a view in which the job has
// started and this agent is live. After any batch of other calls it calls poll; and it may sleep only when poll has
// returned false, until next_poll or has_work.
class Lane {
 public:
  Lane(const NodeMemory& memory, Heap& heap, Outbox& outbox, std::uint32_t index, const LaneLimits& limits = {});

  void on_view(std::shared_ptr<const View> view);
  // Messages may hold anything. Those of an agent that is not the live one of its node must not be delivered.
  void on_message(NodeId from, const Message& message, Payload payload);
  void on_reset(NodeId node);
  // Where the payload of a Data message may be received in place. Ask again before each part: it can be withdrawn.
  MutableBytes landing(NodeId from, const Message& message);

  // Only those of LaneLimits::within may differ.
  void set_limits(const LaneLimits& limits) { context_.limits = limits; }

  bool poll(Instant now);
  bool has_work() const;
  Instant next_poll() const;

  const Replica* copy_of(ShardId shard) const;  // As Holding::replica.

 private:
  // One for each kind of message that concerns a lane. The message is valid, and its sender is live.
  void handle(NodeId from, const wire::Write& write, Payload& payload);
  void handle(NodeId from, const wire::Get& get, Payload& payload);
  void handle(NodeId from, const wire::Data& data, Payload& payload);
  void handle(NodeId from, const wire::Durable& durable, Payload& payload);
  void handle(NodeId from, const wire::Retry& retry, Payload& payload);
  void handle(NodeId from, const wire::AskRepair& ask, Payload&);
  void handle(NodeId from, const wire::RepairSteps& news, Payload&);
  void handle(NodeId from, const wire::Archive& request, Payload& payload);
  void handle(NodeId from, const wire::Archived& answer, Payload&);
  template <wire::IsLogEntry Entry>
  void handle(NodeId from, const Entry& entry, Payload& payload);
  void handle(NodeId from, const wire::Logged& logged, Payload& payload);
  void handle(NodeId from, const wire::LogRetry& retry, Payload& payload);
  void handle(NodeId from, const wire::Probe& probe, Payload& payload);
  void handle(NodeId from, const wire::Echo& echo, Payload& payload);
  void handle(NodeId from, const wire::Marker& marker, Payload&) { context_.send(from, wire::Marked{marker.sent_at}); }
  void handle(NodeId from, const wire::Marked& answer, Payload&) { queue_timer_.on_answer(from, answer); }
  void handle(NodeId from, const wire::AskVouch& question, Payload&);
  void handle(NodeId from, const wire::Vouch& answer, Payload&);
  template <class Body>
  void handle(NodeId, const Body&, Payload&) {}  // The others are the conductor's.

  // Null if this node does not have that role, and then it has told the sender to try again.
  template <class Request>
  Primary* primary_for(NodeId from, const Request& request);

  Holding* holding(ShardId shard);
  void note_demand(NodeId from, ShardId shard, const Action& action, Demand demand = Demand::by_others);
  void submit(Op& op);
  void publish_size(ShardId shard, std::uint64_t bytes);
  bool read_inbox();
  bool deliver_loopback();
  void clear_exited_ranks();
  void on_timers(Instant now);
  template <class Visit>
  void for_each_log(Visit visit) const;
  bool awaits_peers() const;
  bool any_lacks_gate() const;
  std::map<NodeId, Unanswered> survey(const std::function<std::uint64_t(NodeId)>& before) const;

  LaneContext context_;
  QueueTimer queue_timer_{context_};
  PathProber prober_{context_};
  SealedGets sealed_gets_{context_, [this](const Work& get) { streams_.to(get.shard).submit(get); }};
  Vouchers vouchers_{context_};
  MirrorWitnesses witnesses_{context_};
  Streams streams_{context_, witnesses_};
  OldCopies old_copies_{context_};
  std::map<ShardId, Holding> holdings_;

  struct Exit {
    enum Step : std::uint8_t { none, delivering, cleared, done } step = none;
    std::uint32_t reuses = 0;  // As in LocalRank.
  };
  std::vector<Exit> exits_;  // By local rank.
  std::uint32_t exits_seen_ = 0, exits_cleared_ = 0;
  Instant next_round_ = kNever;  // Of probing silent peers and freeing old copies.
};

}  // namespace ferry
