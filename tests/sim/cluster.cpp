// Starting a job, and its faults.
#include "sim/cluster.h"

namespace ferry::sim {

Cluster::Cluster(const Config& config, std::uint64_t seed, bool tracing)
    : Surroundings{config, World(seed, tracing)}, latest_(config.node_of.size()) {
  const Layout& layout = view().layout();
  memory_is_short = false;
  on_expelled = [this](Agent& agent) { on_expelled_agent(agent); };
  store.on_change = [this](const Event& event, const View& before) {
    on_view_change(event, before);
    if (event.kind == EventKind::join && event.incarnation != agent(event.author).incarnation)
      clear_place(event.author);
  };
  machines.resize(layout.nodes());
  for (std::uint32_t index = 0; index < layout.nodes(); ++index) {
    const NodeId node{index};
    machines[index].watch = {10s + world.random.up_to(1000s),
                             1 + config.drift * world.random.one_of({-1, -1, 0, 1, 1})};
    launchers_.emplace_back(store, node, nullptr);
    restart(node);
  }
  for (std::uint32_t rank = 0; rank < layout.ranks(); ++rank) add_process(agent(layout.home(Rank{rank})), Rank{rank});
}

Process& Cluster::add_process(Agent& agent, Rank rank) {
  Process& process = processes.emplace_back(agent, rank, Rank(processes.size()), model);
  latest_[raw(rank)] = &process;
  process.on_outcome = [this, &process](RankSet team, const Outcome& outcome) {
    check_outcome(process, team, outcome);
  };
  agent.on_done = [&process, others = agent.on_done](Op& op) {
    if (process.agent().memory.local_rank_of(op) != process.local_rank) return others(op);
    process.program ? process.program->wake(&op.state) : process.on_done();
  };
  agent.on_proof = [&process, others = agent.on_proof](const void* word) {
    others(word);
    process.program ? process.program->wake(word) : process.on_done();
  };
  return process;
}

std::uint32_t Cluster::end_of(const Process& process) const {
  const auto found = ends.find({process.rank, process.admission.incarnation});
  return found == ends.end() ? UINT32_MAX : found->second;
}

void Cluster::leave_vacant(NodeId first) {
  for (NodeId node = first; raw(node) < nodes(); node = NodeId{raw(node) + 1}) {
    agent(node).end(Agent::End::power_cut);
    agent(node).conductor.log.halt();
    for (const Rank rank : view().layout().ranks_on(node)) process(rank).halt();
  }
  launchers_[0].append({.kind = EventKind::pass_over, .subject = first, .status = int(nodes() - raw(first))});
}

void Cluster::open_further_shards() {
  const auto has_view = [this](const Machine& machine) {
    const std::span inboxes(machine.agents.back()->memory.header().inboxes, config.rules.lanes);
    return std::ranges::all_of(inboxes, [this](const Inbox& inbox) { return inbox.view_version == view().version(); });
  };
  run_until([&] { return view().started() && std::ranges::all_of(machines, has_view); });
  if (nodes() == 1) return;
  std::vector wanted{shard_of(Rank{0}, ShardKind::sums)};
  for (std::uint32_t rank = 0; rank < ranks(); ++rank) wanted.push_back(shard_of(Rank{rank}, ShardKind::ledger));
  for (const ShardId shard : wanted) agent(NodeId{0}).conductor.propose(about(shard, {.kind = EventKind::open_shards}));
  const auto are_open = [&] {
    return view().shards().size() == kMirroredKinds.size() * ranks() && std::ranges::all_of(machines, has_view);
  };
  world.require(run_until(are_open), "further shards cannot be opened");
}

bool Cluster::has_lost_shard(Rank rank) const {
  return std::ranges::any_of(kMirroredKinds, [&](ShardKind kind) {
    const ShardId shard = shard_of(rank, kind);
    return view().has_mirrored(shard) && view().placement(shard).state == PlacementState::lost;
  });
}

// A lane may finish ops or send as it closes, so all close while everything else is still there.
void Cluster::close_lanes() {
  world.on_moment = [](Moment) {};
  for (Machine& machine : machines)
    for (const auto& agent : machine.agents)
      for (LaneThread& thread : agent->lanes) thread.lane.reset();
}

void Cluster::give_all(const Order& order) {
  for (Process& process : processes)
    if (order.team == 0 || (order.team & set_of(process.rank))) process.give(order);
}

bool Cluster::run_until(const std::function<bool()>& happened, Duration limit) {
  const Time end = world.time_without_thinking() + limit;
  for (; world.violation().empty() && world.time_without_thinking() < end; world.run_for(kLease / 16))
    if (happened()) return true;
  return false;
}

void Cluster::pause(NodeId node, Duration duration) {
  world.trace("FAULT: n{} pauses for {} ms", raw(node), duration / 1.0ms);
  for (AgentThread* thread : agent(node).threads()) thread->pause_until(world.now() + duration);
  for (Rank rank : view().layout().ranks_on(node)) process(rank).pause_until(world.now() + duration);
  store.cut_off(node, duration);
}

void Cluster::cut(NodeId from, NodeId to, Duration duration) {
  world.trace("FAULT: nothing goes from n{} to n{} for {} ms", raw(from), raw(to), duration / 1.0ms);
  network.cut(from, to);
  world.after(duration, [=, this] { network.mend(from, to); });
}

void Cluster::isolate(NodeId node, Duration duration) {
  for (NodeId other{0}; raw(other) < nodes(); other = NodeId{raw(other) + 1})
    if (other != node) cut(node, other, duration), cut(other, node, duration);
}

void Cluster::half_fail(NodeId node, Half how, Duration duration, Reach reach) {
  constexpr const char* kHow[] = {"loses large messages", "damages large messages", "has no descriptors",
                                  "has a stuck lane"};
  world.trace("FAULT: n{} {} for {} ms (out {}, in {}, peer {}, own dials {})", raw(node), kHow[raw(how)],
              duration / 1.0ms, reach.out, reach.in, int(raw(reach.peer)), !reach.spares_own_dials);
  if (how == Half::stuck_lane)
    return agent(node).lanes[world.random.below(config.rules.lanes)].pause_until(world.now() + duration);
  const auto set = [=, this](bool sick) {
    if (how == Half::no_descriptors) return network.deny_descriptors(node, sick);
    using enum Network::Large;
    const Network::Large fate = !sick ? passes : how == Half::loses_large ? vanishes : is_damaged;
    for (NodeId other{0}; raw(other) < nodes(); other = NodeId{raw(other) + 1}) {
      if (reach.peer != kNoNode && other != reach.peer) continue;
      if (reach.out) network.treat_large(other, node, true, fate);
      if (reach.in) network.treat_large(other, node, false, fate);
      if (reach.spares_own_dials) continue;
      if (reach.out) network.treat_large(node, other, false, fate);
      if (reach.in) network.treat_large(node, other, true, fate);
    }
  };
  set(true);
  world.after(duration, [=] { set(false); });
}

void Cluster::kill(Process& process) {
  if (process.is_halted()) return;
  world.trace("FAULT: rank {} is gone", raw(process.rank));
  process.halt();
  if (process.program != nullptr) process.program->on_death();
  process.agent().conductor.report_exit(process.local_rank);
}

void Cluster::stall(Rank rank) {
  world.trace("FAULT: rank {} stalls for good", raw(rank));
  process(rank).pause_until(kForever);
  stalled_ |= set_of(rank);
}

// Some die, and the others wake, to show that they can do no harm.
void Cluster::end_stalls() {
  for (Process& process : processes) {
    if (!(stalled_ & set_of(process.rank))) continue;
    world.trace("the stall of rank {} ends", raw(process.rank));
    if (world.random.one_in(4)) kill(process);
    process.resume();
  }
  stalled_ = 0;
}

void Cluster::kill_agent(NodeId node, Duration lingering) {
  if (!agent(node).is_running()) return;
  world.trace("FAULT: the agent of n{} is killed", raw(node));
  end_agent(agent(node), Agent::End::kill, lingering);
}

void Cluster::kill_group(NodeId node, RankSet wrapped, Duration lingering) {
  if (!agent(node).is_running()) return;
  world.trace("FAULT: the process group of n{} is killed, without ranks {:x}", raw(node), wrapped);
  for (Rank rank : view().layout().ranks_on(node))
    if (!(wrapped & set_of(rank))) kill(rank);
  end_agent(agent(node), Agent::End::kill, lingering);
}

void Cluster::crash(NodeId node, bool reported) {
  if (!agent(node).is_running()) return;
  world.trace("FAULT: n{} crashes{}", raw(node), reported ? "" : ", and nobody is told");
  for (Rank rank : view().layout().ranks_on(node)) kill(rank);
  // A job that has not started has no way to notice silence, and its launchers give up.
  if (reported || !view().started()) return end_agent(agent(node), Agent::End::kill, {});
  agent(node).end(Agent::End::power_cut);
  if (has_operator) world.after(10 * config.rules.expel, [this, &dead = agent(node)] { call_operator(dead); });
}

// The operator speaks only where the job cannot help itself: if a shard has no copy but on the dead.
void Cluster::call_operator(Agent& dead) {
  if (!view().is_live(dead.node, dead.incarnation)) return;
  std::vector<NodeId> all_dead;
  for (NodeId node{0}; raw(node) < nodes(); node = NodeId{raw(node) + 1})
    if (!agent(node).is_running()) all_dead.push_back(node);
  if (!agent(dead.node).is_running() && view().is_among_last_holders(dead.node, all_dead)) give_up(dead.node);
  world.after(config.rules.expel, [this, &dead] { call_operator(dead); });
}

void Cluster::give_up(NodeId node) {
  world.trace("the operator says that n{} has gone", raw(node));
  for (Machine& machine : machines)
    if (machine.agents.back()->is_running()) machine.agents.back()->memory.entry(node).order = OperatorOrder::give_up;
}

void Cluster::end_agent(Agent& agent, Agent::End how, Duration lingering) {
  agent.end(how);
  announce(agent, EventKind::agent_exited);
  if (&agent != agent.machine().agents.front().get() && !config.ranks_return) return;
  world.after(lingering, [this, &agent] {
    for (Process& process : processes)
      if (&process.agent() == &agent) kill(process);
    announce(agent, EventKind::node_gone);
  });
}

void Cluster::announce(const Agent& agent, EventKind kind) {
  launchers_[raw(agent.node)].append({.kind = kind, .subject = agent.node, .subject_incarnation = agent.incarnation});
}

void Cluster::drain(NodeId node, bool drained) {
  world.trace("n{} is {}", raw(node), drained ? "drained" : "no longer drained");
  for (Machine& machine : machines) {
    if (!machine.agents.back()->is_running()) continue;
    machine.agents.back()->memory.entry(node).order = drained ? OperatorOrder::drain : OperatorOrder::undo_drain;
    return;
  }
}

void Cluster::restart(NodeId node) {
  Machine& machine = machines[raw(node)];
  // A launcher's own events keep their order, so the first agent's end is in the log before a second can join.
  if (!machine.agents.empty() && (agent(node).is_running() || view().node(node).state == NodeState::absent)) return;
  world.trace("an agent starts on n{}", raw(node));
  clear_place(node);
  machine.agents.push_back(std::make_unique<Agent>(*this, node));
}

// A new agent waits until its launcher has reported the end of an earlier one that is live in the view.
void Cluster::clear_place(NodeId node) {
  for (const auto& earlier : machines[raw(node)].agents)
    if (view().is_live(node, earlier->incarnation)) announce(*earlier, EventKind::agent_exited);
}

void Cluster::heal() {
  world.trace("HEALED");
  world.on_moment = [](Moment) {};
  on_placement = [](const Placement&) {};
  network.heal();
  store.heal();
  for (Process& process : processes) {
    process.on_point = [](Point) {};
    if (!(stalled_ & set_of(process.rank))) process.resume();
  }
  for (Machine& machine : machines) {
    machine.full_until = {};
    for (AgentThread* thread : machine.agents.back()->threads()) thread->resume();
  }
}

}  // namespace ferry::sim
