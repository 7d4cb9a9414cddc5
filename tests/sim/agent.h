// One life of one node's agent: the shipped Conductor and Lanes, in a shell that has no sockets, threads or clock.
#pragma once

#include "core/conductor/conductor.h"
#include "core/lane/lane.h"
#include "sim/network.h"
#include "sim/pages.h"
#include "sim/store.h"
#include "sim/word_history.h"

namespace ferry::sim {

inline constexpr std::uint32_t kOpsPerRank = 12;

class Agent;

// What outlasts an agent.
struct Machine {
  Watch watch;
  Time full_until{};                           // No memory can be reserved.
  std::vector<std::unique_ptr<Agent>> agents;  // The dead stay, since their ranks may still look at their memory.
  char moved_to = 0;                           // The zone of its next agent, if not that of the Config.
};

struct Surroundings {
  const Config config;
  World world;
  Network network{world, config};
  Store store{world, config};
  std::vector<Machine> machines;
  WordHistory words{world};
  std::uint64_t longest_turn = 0;  // Of a lane, in units of work.
  std::function<void(Agent&)> on_expelled;
  std::uint32_t failures_at_start = 0;    // If it started without some nodes.
  bool has_been_short_of_memory = false;  // Some lane has run on a machine that was full.
};

class AgentThread : public Actor, public Outbox, protected Network::Receiver {
 public:
  AgentThread(Agent& agent, std::uint32_t index);
  Port port;
  std::optional<bool> link_is_full;  // Unless a story says, it is so for an eighth of the time.

  std::map<NodeId, std::uint64_t> probe_bytes;  // That it has sent to each node.
  std::map<Kind, std::uint64_t> sent;           // How many messages.
  std::set<NodeId> seen_to_exit;                // Nobody is, unless a story says so.

  Instant now() override;
  void send(NodeId to, const Message& message, Bytes payload) override;
  void lend(NodeId to, const Message& message, Bytes payload) override;
  bool congested(NodeId node) override;
  bool is_link_full() override { return link_is_full.value_or(around_.world.now() % 8ms < 1ms); }
  bool has_exited(NodeId node) override { return seen_to_exit.contains(node); }
  void wake(Op& op) override;
  void wake_sleepers(std::atomic<std::uint32_t>& word) override;
  void propose(Event event) override;
  void confirm(Instant asked) override;
  void ring();

 protected:
  virtual const View& view() const = 0;
  void transmit(NodeId to, const Message& message, Bytes payload, Network::Handling handling);
  bool admit(const Port& from, const Packet& packet);
  void sleep_until(Time arrival, Instant alarm);

  Agent& agent_;
  Surroundings& around_;
  const std::uint32_t index_;
  std::vector<std::byte> reply_to_rank_;
};

class LaneThread : public AgentThread {
 public:
  LaneThread(Agent& agent, std::uint32_t index);
  void offer(std::shared_ptr<const View> view);  // A lane that is slow skips views.
  // As on a rank's own connection, but without a network. Empty if the get is refused.
  std::vector<std::byte> answer_rank(const Agent& from, wire::Get get, Bytes runs);
  ReceivePool pool;
  std::optional<Lane> lane;
  std::uint64_t trickle = 0;  // Bytes that each of its connections seems to carry in a lease, whatever arrives.
  std::set<NodeId> dry;       // But for those to these nodes.
  std::map<NodeId, int> way;  // 1 if they only go to that node, and -1 if they only come from it.
  std::map<NodeId, PacketCounts> counted;  // How many packets seem to have been sent to that node, and lost.

  PacketCounts packets(NodeId node) override {
    return {counted[node].sent, counted[node].lost, {}, way[node] * std::int64_t(bytes_moved(node))};
  }
  std::uint64_t bytes_moved(NodeId node) override {
    return dry.contains(node) ? 0 : trickle * (around_.world.now() - reset_at_[node]) / kLease;
  }

 private:
  void step() override;
  void on_packet(const Port& from, const Packet& packet) override;
  MutableBytes landing(const Port& from, const Message& message) override;
  void on_reset(NodeId node) override { reset_at_[node] = around_.world.now(), lane->on_reset(node); }
  const View& view() const override { return *view_; }

  std::shared_ptr<const View> view_, offered_;
  std::map<NodeId, Time> reset_at_;
};

class ConductorThread : public AgentThread {
 public:
  explicit ConductorThread(Agent& agent);
  void report_exit(std::uint32_t local_rank);
  bool is_in_job() const { return conductor_->is_in_job(); }
  std::map<std::uint32_t, std::function<void()>> callers;  // By local rank: what a new process does once it is in.
  Store::Client log;
  std::map<NodeId, Duration> round_trips;  // The part of a delay that is distance, and no queue.

  PacketCounts packets(NodeId node) override { return {.least_round_trip = round_trips[node]}; }

 private:
  void step() override;
  void on_packet(const Port& from, const Packet& packet) override;
  void on_reset(NodeId) override {}
  void ask_for_seats();
  const View& view() const override { return conductor_->view(); }

  std::optional<Conductor> conductor_;
  std::vector<std::uint32_t> exits_;
  std::uint64_t offered_version_ = 0;
};

class Agent {
 public:
  enum class End { exit, kill, power_cut };

  Agent(Surroundings& around, NodeId node);

  AgentThread& thread(std::uint32_t index);  // A lane, or NodeHeader::kConductor.
  std::vector<AgentThread*> threads();
  Machine& machine() const { return around.machines[raw(node)]; }
  bool is_running() const { return !conductor.is_halted(); }
  void end(End how);

  Surroundings& around;
  const NodeId node;
  const Incarnation incarnation;
  Mapping mapping;
  const NodeMemory memory;
  Heap heap;
  std::function<void(Op&)> on_done;
  std::function<void(const void* word)> on_proof = [](const void*) {};
  ConductorThread conductor;
  std::deque<LaneThread> lanes;
};

}  // namespace ferry::sim
