#include "sim/agent.h"

#include "memory/node/cache.h"
#include "sim/describe.h"
#include "sim/work_meter.h"

namespace ferry::sim {
namespace {

constexpr std::size_t kCongestedAt = 6;  // Replies in flight.

NodeShape shape_of(const Surroundings& around, NodeId node) {
  const Layout& layout = around.store.view().layout();
  return {.node = node,
          .ranks = layout.ranks(),
          .nodes = layout.nodes(),
          .local_ranks = std::uint32_t(layout.ranks_on(node).size()),
          .ops_per_rank = around.config.library_ops.value_or(kOpsPerRank),
          .staging_bytes = around.config.library_ops ? MiB : kOpsPerRank * around.config.staging_per_op,
          .cache_bytes = 9 * Cache::kLineBytes,  // One set.
          .heap_bytes = 64 * MiB,
          .kept_teams = around.config.closes_groups ? (raw(node) + 1) % 3 * 2 : NodeShape{}.kept_teams};
}

}  // namespace

// ---- What both kinds of thread share ----

AgentThread::AgentThread(Agent& agent, std::uint32_t index)
    : port{*this, agent.node, agent.incarnation}, agent_(agent), around_(agent.around), index_(index) {
  around_.world.add(*this);
  around_.network.open(port);
}

Instant AgentThread::now() { return agent_.machine().watch.read(around_.world.now()); }

void AgentThread::send(NodeId to, const Message& message, Bytes payload) {
  if (message.handling().rank_connection != 0) return reply_to_rank_.assign(payload.begin(), payload.end());
  transmit(to, message, payload, Network::Handling::copy);
}

void AgentThread::lend(NodeId to, const Message& message, Bytes payload) {
  transmit(to, message, payload, Network::Handling::borrow);
}

void AgentThread::transmit(NodeId to, const Message& message, Bytes payload, Network::Handling handling) {
  count_bytes(payload.size());
  const Unmetered unmetered;
  around_.world.require(raw(to) < around_.machines.size() && to != agent_.node, "a message to node {}", raw(to));
  if (!around_.world.violation().empty()) return;
  agent_.memory.header().inboxes[index_].bytes_sent += sizeof message + payload.size();
  ++sent[message.kind];
  if (message.is<wire::Probe>()) probe_bytes[to] += payload.size();
  const Handling needs = message.handling();
  const bool may_ride = !message.is<wire::Pong>() && !message.is<wire::Echo>();  // As in net/links.cpp.
  if (needs.is_reply && !needs.is_datagram)
    return around_.network.reply(port, to, message, payload, handling, may_ride);

  Port* listener = nullptr;  // The agent that this thread believes to be there.
  for (const auto& agent : around_.machines[raw(to)].agents)
    if (view().is_live(to, agent->incarnation)) listener = &agent->thread(index_).port;
  if (needs.is_datagram) return listener ? around_.network.send_datagram(port, *listener, message) : void();
  around_.network.request(port, to, listener, message, payload, handling);
  if (message.is<wire::Write>()) around_.world.on_moment(Moment::data_sent);
  if (message.is<wire::LogWrite>() || message.is<wire::LogChunk>()) around_.world.on_moment(Moment::log_sent);
  if (message.is<wire::Arrive>() || message.is<wire::Outcome>()) around_.world.on_moment(Moment::collective_sent);
}

bool AgentThread::congested(NodeId node) { return around_.network.replies_in_flight(port, node) >= kCongestedAt; }
void AgentThread::wake(Op& op) { agent_.on_done(op); }
void AgentThread::wake_sleepers(std::atomic<std::uint32_t>& word) { agent_.on_proof(&word); }
void AgentThread::confirm(Instant asked) { agent_.conductor.log.confirm(asked); }
void AgentThread::ring() { wake_at(around_.world.now() + around_.world.random.up_to(around_.config.reaction)); }

void AgentThread::propose(Event event) {
  event.author = agent_.node;
  event.incarnation = agent_.incarnation;
  agent_.around.store.on_proposal(event);
  agent_.conductor.log.append(event);
}

bool AgentThread::admit(const Port& from, const Packet& packet) {
  const Unmetered unmetered;
  const bool known = view().is_live(from.node, from.incarnation);
  if (around_.world.is_tracing())
    around_.world.trace("  {} <- {}: {}{}", describe(agent_.node), describe(from.node), describe(packet.message),
                        known ? "" : " (from a stranger)");
  // The shell hangs up. The sender may be news to us, and must retry.
  if (!known && !packet.message.handling().is_reply && !packet.message.handling().is_datagram)
    around_.world.after(1ns, [this, node = from.node] { around_.network.reset(node, agent_.node, true); });
  return known;
}

void AgentThread::sleep_until(Time arrival, Instant alarm) {
  const Time due = std::min(arrival, agent_.machine().watch.when(alarm));
  if (due != kForever)
    wake_at(std::max(due, around_.world.now()) + around_.world.random.up_to(around_.config.reaction));
}

// ---- Lanes ----

LaneThread::LaneThread(Agent& agent, std::uint32_t index) : AgentThread(agent, index), pool(agent.memory, agent.heap) {
  LaneLimits limits = around_.config.limits;
  limits.lend_from = 1;
  limits.trial_bytes = around_.config.trial_bytes;
  lane.emplace(agent.memory, agent.heap, *this, index, limits);
}

void LaneThread::offer(std::shared_ptr<const View> view) {
  offered_ = std::move(view);
  ring();
}

std::vector<std::byte> LaneThread::answer_rank(const Agent& from, wire::Get get, Bytes runs) {
  if (is_halted() || is_paused(around_.world.now()) || !view_ || !view_->is_live(from.node, from.incarnation))
    return {};
  get.rank_connection = 1;
  lane->on_message(from.node, get, Payload(runs));
  return std::exchange(reply_to_rank_, {});
}

void LaneThread::step() {
  memory_is_short = around_.world.now() < agent_.machine().full_until;
  around_.has_been_short_of_memory |= memory_is_short;
  if (offered_) around_.world.trace("  n{} lane {} has view {}", raw(agent_.node), index_, offered_->version());
  work_done = 0;
  if (offered_) lane->on_view(view_ = std::move(offered_));
  if (!view_) return;
  const Time arrival = around_.network.receive(port, *this);
  const bool busy = lane->poll(now());
  const std::uint64_t work = work_done;
  around_.world.require(work > 0 || !counts_blocks, "the lanes' work is not being counted");
  around_.longest_turn = std::max(around_.longest_turn, work);
  around_.world.require(work <= around_.config.most_work, "one turn of a lane of n{} took {} units of work",
                        raw(agent_.node), work);
  sleep_until(arrival, busy ? now() : lane->next_poll());
}

MutableBytes LaneThread::landing(const Port& from, const Message& message) {
  return view().is_live(from.node, from.incarnation) ? lane->landing(from.node, message) : MutableBytes();
}

void LaneThread::on_packet(const Port& from, const Packet& packet) {
  if (!admit(from, packet)) return;
  Bytes payload = packet.payload;
  agent_.memory.header().inboxes[index_].bytes_received += sizeof packet.message + payload.size();
  if (packet.message.handling().lands_in_place && around_.world.random.one_in(2))
    if (const MutableBytes landing = lane->landing(from.node, packet.message); !landing.empty()) {
      std::ranges::copy(payload, landing.begin());
      payload = landing;
    }
  Payload delivered(payload);
  if (packet.message.handling().is_forwarded && !payload.empty()) {  // As the shell does with large ones.
    delivered = Payload::allocate(pool, payload.size());
    std::ranges::copy(payload, delivered.storage());
  }
  lane->on_message(from.node, packet.message, std::move(delivered));
}

// ---- The conductor ----

ConductorThread::ConductorThread(Agent& agent)
    : AgentThread(agent, NodeHeader::kConductor), log(around_.store, agent.node, this) {
  const Config& config = around_.config;
  Zone zone{{around_.machines[raw(agent.node)].moved_to}};
  if (zone == Zone{} && !config.zones.empty()) zone = {{config.zones[raw(agent.node) / config.nodes_per_machine]}};
  conductor_.emplace(agent.memory, agent.heap, *this, View(config.node_of),
                     Event{.kind = EventKind::join,
                           .author = agent.node,
                           .incarnation = agent.incarnation,
                           .machine = raw(agent.node) / config.nodes_per_machine,
                           .cores = 1,
                           .rules = config.rules,
                           .zone = zone});
  ring();
}

void ConductorThread::report_exit(std::uint32_t local_rank) {
  exits_.push_back(local_rank);
  ring();
}

void ConductorThread::step() {
  if (!log.received.empty()) conductor_->on_events(std::exchange(log.received, {}));
  if (log.confirmed) conductor_->on_confirmed(*std::exchange(log.confirmed, std::nullopt));
  for (std::uint32_t local_rank : std::exchange(exits_, {})) {
    conductor_->on_rank_exit(local_rank);
    for (LaneThread& lane : agent_.lanes) lane.ring();
  }
  const Time arrival = around_.network.receive(port, *this);
  if (around_.network.take_refusal(agent_.node)) conductor_->on_descriptor_refused();
  ask_for_seats();
  conductor_->poll(now());
  ask_for_seats();
  if (conductor_->take_roll_call())
    for (LaneThread& lane : agent_.lanes) lane.ring();
  if (conductor_->is_in_job() && std::exchange(offered_version_, view().version()) != view().version()) {
    const auto copy = std::make_shared<const View>(view());
    for (LaneThread& lane : agent_.lanes) lane.offer(copy);
  }
  sleep_until(arrival, conductor_->next_poll());
  if (conductor_->is_expelled()) around_.on_expelled(agent_);
}

void ConductorThread::ask_for_seats() {
  std::erase_if(callers, [this](const auto& caller) {
    const SeatAnswer answer = conductor_->ask_for_seat(caller.first);
    around_.world.require(answer != SeatAnswer::refused, "n{} refused a new process", raw(agent_.node));
    if (answer == SeatAnswer::come_in) caller.second();
    return answer != SeatAnswer::wait;
  });
}

void ConductorThread::on_packet(const Port& from, const Packet& packet) {
  if (admit(from, packet)) conductor_->on_message(from.node, packet.message, packet.payload);
}

// ---- The process ----

Agent::Agent(Surroundings& around, NodeId node)
    : around(around),
      node(node),
      incarnation{around.world.random.next()},
      mapping(-1, NodeMemory::bytes_needed(shape_of(around, node))),
      memory(NodeMemory::format(mapping.base(), shape_of(around, node), around.store.view().layout())),
      heap(memory, around.config.memory.empty() ? 16 * MiB : around.config.memory[raw(node)]),
      on_done([](Op&) {}),
      conductor(*this) {
  memory.header().machine_may_freeze = around.config.doubts_clocks;
  for (std::uint32_t lane = 0; lane < around.config.rules.lanes; ++lane) lanes.emplace_back(*this, lane);
}

AgentThread& Agent::thread(std::uint32_t index) {
  return index == NodeHeader::kConductor ? static_cast<AgentThread&>(conductor) : lanes[index];
}

std::vector<AgentThread*> Agent::threads() {
  std::vector<AgentThread*> all{&conductor};
  for (LaneThread& lane : lanes) all.push_back(&lane);
  return all;
}

// Only an agent that exits closes its gates. What it was appending may still land.
void Agent::end(End how) {
  for (AgentThread* thread : threads()) {
    thread->halt();
    around.network.close(thread->port, how == End::power_cut);
  }
  if (how == End::exit)
    for (LaneThread& thread : lanes) thread.lane.reset();
  around.world.after(around.world.random.up_to(2 * around.config.store_latency), [this] { conductor.log.halt(); });
}

}  // namespace ferry::sim
