// What a Cluster demands of the job as a whole, as it runs and at its end.
#include "sim/cluster.h"
#include "sim/describe.h"

namespace ferry::sim {

bool Cluster::has_unnoticed_death() {
  return std::ranges::any_of(machines, [&](const Machine& machine) {
    return std::ranges::any_of(machine.agents, [&](const auto& agent) {
      return !agent->is_running() && view().is_live(agent->node, agent->incarnation);
    });
  });
}

void Cluster::on_expelled_agent(Agent& agent) {
  world.trace("the agent of n{} knows that it is expelled, and exits", raw(agent.node));
  world.require(config.may_expel_the_living || has_unnoticed_death(), "n{} was expelled after a short fault",
                raw(agent.node));
  end_agent(agent, Agent::End::exit, world.random.any_scale_up_to(2 * kLease));
}

void Cluster::on_view_change(const Event& event, const View& before) {
  world.on_moment(Moment::view_changed);
  if (event.kind == EventKind::rank_failed && event.epoch == process(event.rank).admission.incarnation)
    world.require(process(event.rank).is_halted(), "rank {} was declared failed while it ran", raw(event.rank));
  if (event.kind == EventKind::pass_over) failures_at_start = view().failures();
  for (Rank rank{0}; raw(rank) < ranks(); rank = Rank{raw(rank) + 1})
    if (before.failed_at(rank) == 0 && view().failed_at(rank) != 0)
      ends[{rank, before.rank(rank).incarnation}] = view().failures();
  world.require(view().over() || !before.over(), "a job that was over goes on");
  for (const Process& process : processes)
    world.require(!view().over() || process.is_halted() || has_failed(process), "the job ended under a rank");
  if (!view().started()) return;
  if (event.kind == EventKind::promote && event.status == kTooSlow) check_eviction(event, before);
  for (const ShardId shard : view().shards()) {
    const Placement placement = view().placement(shard);
    if (placement == before.placement(shard)) continue;
    if (world.is_tracing()) world.trace("view {}: {} is {}", view().version(), describe(shard), describe(placement));
    // A move never costs a shard its service or its mirror, whether it ends well or not.
    const Placement was = before.placement(shard);
    const bool is_about_a_move =
        event.kind == EventKind::invite || event.kind == EventKind::move || event.kind == EventKind::handed_over ||
        (was.invited != kNoNode && (event.author == was.invited || event.subject == was.invited) &&
         event.kind != EventKind::remirror && event.kind != EventKind::promote && event.kind != EventKind::expel);
    world.require(!is_about_a_move || (placement.state == PlacementState::serving && placement.mirror != kNoNode),
                  "a move cost {} its service or its mirror", describe(shard));
    if (event.kind == EventKind::move)
      world.require(view().are_apart(placement.primary, placement.mirror) || !view().are_apart(was.primary, was.mirror),
                    "a move put both copies of {} on one machine", describe(shard));
    world.require(was.previous == kNoNode || placement.needs(was.previous) || !view().is_live(was.previous) ||
                      event.kind == EventKind::join || (placement.serves() && placement.mirror != kNoNode),
                  "{} gave up the copy on n{}, and has no new mirror", describe(shard), raw(was.previous));
    check_holders(shard, placement);
    if (before.started()) last_copies_.on_change(shard, before);
    on_placement(placement);
  }
}

// An evicted primary hears the news within milliseconds, so its ranks would seldom have the time to read old bytes.
void Cluster::check_eviction(const Event& takeover, const View& before) {
  const Placement was = before.placement(takeover.shard());
  if (was == view().placement(takeover.shard()) || config.doubts_clocks) return;  // A clock may have stood still.
  Agent& evicted = agent(was.primary);
  world.require(!evicted.is_running() || evicted.memory.entry(takeover.author).lease.load() <= evicted.conductor.now(),
                "n{} took {} from n{}, which still has its lease", raw(takeover.author), describe(takeover.shard()),
                raw(was.primary));
}

void Cluster::check_holders(ShardId shard, const Placement& placement) {
  Agents& holders = holders_[shard];
  const auto agent_of = [this](NodeId node) { return std::pair(node, view().node(node).incarnation); };
  if (placement.serves()) holders = {agent_of(placement.primary)};
  if (placement.state == PlacementState::serving && placement.mirror != kNoNode)
    holders.push_back(agent_of(placement.mirror));
  if (placement.serves() && placement.dormant) holders.push_back(agent_of(placement.previous));
  if (placement.state != PlacementState::lost) return;
  for (const auto& [node, incarnation] : holders)
    world.require(!view().is_live(node, incarnation), "{} is lost, though n{} had a copy", describe(shard), raw(node));
}

void Cluster::check_outcome(const Process& process, RankSet team, const Outcome& outcome) {
  const std::size_t round = process.rounds_entered.at(team);
  const RankSet everybody = set_of(Rank{ranks()}) - 1;
  RankSet entered = 0;
  for (Process& member : processes) {
    const bool came_later = member.admission.rounds >= std::max<std::size_t>(process.rounds_entered.at(everybody), 1);
    if (!(team & set_of(member.rank)) || came_later) continue;
    const bool has_entered = member.rounds_entered[team] >= round;
    if (has_entered) entered |= set_of(member.rank);
    world.require(has_failed(member) || (has_entered && (outcome.present & set_of(member.rank))),
                  "a collective left out rank {}", raw(member.rank));
  }
  world.require((outcome.present & ~entered) == 0, "a collective did not wait for ranks {:x}",
                outcome.present & ~entered);
}

// By the true size of the primary's copy and the true state of the node's heap, whatever either has said.
bool Cluster::has_room(NodeId node, ShardId shard) {
  const NodeId primary = view().placement(shard).primary;
  if (node == primary || !view().is_live(node)) return false;
  const Replica* copy = agent(primary).lanes[lane_of(shard, config.rules.lanes)].lane->copy_of(shard);
  if (copy == nullptr) return true;
  // An old copy keeps room for as long as a rank is stalled inside it. All other old copies must have gone.
  if (std::ranges::any_of(view().layout().ranks_on(node), [&](Rank local) { return stalled_ & set_of(local); }))
    return copy->bytes() <= agent(node).memory.header().allowance.get();
  std::uint64_t taken = copy->bytes();
  for (std::uint32_t index = 0; index < kShardKinds.size() * ranks(); ++index) {
    const Placement other = view().placement(ShardId{index});
    const Replica* held = agent(node).lanes[lane_of(ShardId{index}, config.rules.lanes)].lane->copy_of(ShardId{index});
    if (held != nullptr && (other.primary == node || other.mirror == node)) taken += held->bytes();
  }
  return config.memory.empty() || taken <= config.memory[raw(node)];
}

// A shard has a mirror if any node has room for one. As far as there is room, its copies are where they began, and
// on no node that is vacating, and on two machines.
bool Cluster::is_at_rest(ShardId id) {
  const Placement shard = view().placement(id);
  const Rank rank = owner_of(id);
  const NodeId home = view().layout().home(rank);
  if (shard.state != PlacementState::serving) return false;
  for (std::uint32_t node = 0; node < nodes(); ++node)
    if (shard.mirror == kNoNode && has_room(NodeId{node}, id)) return false;
  if (shard.is_moving() || shard.holds_writes) return false;
  if (view().should_swap(id) || shard.invited != kNoNode) return false;
  if (shard.mirror == kNoNode) return true;
  const auto could_come = [&](NodeId node) {
    return node != shard.mirror && has_room(node, id) && !view().is_vacating(node);
  };
  const auto could_mirror = [&](NodeId node) {
    return could_come(node) && !sides_with(view(), node, shard.primary, shard.mirror);
  };
  if (could_come(home) || (shard.primary == home && could_mirror(view().buddy(rank)))) return false;
  for (NodeId node{0}; raw(node) < nodes() && view().is_vacating(shard.mirror); node = NodeId{raw(node) + 1})
    if (could_mirror(node)) return false;
  for (NodeId node{0}; raw(node) < nodes(); node = NodeId{raw(node) + 1})
    if (sides_with(view(), shard.mirror, shard.primary, node) && could_come(node)) return false;
  return true;
}

// Empty when there is nothing left for the job to do.
std::string Cluster::what_is_unsettled() {
  const auto running =
      std::ranges::count_if(machines, [](auto& machine) { return machine.agents.back()->is_running(); });
  std::vector<Process::Claim> claims;
  for (const Process& process : processes)
    if (!process.is_halted() && (stalled_ & set_of(process.rank)) && process.claim) claims.push_back(*process.claim);
  for (Process& process : processes) {
    const bool excused = (stalled_ & set_of(process.rank)) || (stalled_ != 0 && process.waits_only_for_ranks(claims));
    if (!process.is_halted() && (!(process.is_idle() || excused) || has_failed(process)))
      return fmt::format("rank {} waits for {}", raw(process.rank), process.what_it_waits_for());
  }
  if (running == 0) return "";
  if (has_unnoticed_death()) return "a dead agent is still a member";
  for (const Machine& machine : machines) {
    Agent& agent = *machine.agents.back();
    if (!agent.is_running()) continue;
    if (!view().is_live(agent.node, agent.incarnation)) return fmt::format("n{} is not a member", raw(agent.node));
    for (std::uint32_t lane = 0; lane < config.rules.lanes; ++lane)
      if (agent.memory.header().inboxes[lane].view_version != view().version()) return "a lane has an old view";
  }
  for (Rank rank{0}; raw(rank) < ranks(); rank = Rank{raw(rank) + 1})
    if (view().failed_at(rank) == 0 && has_failed(process(rank))) return "a rank that was admitted has not come in";
  for (const Process& process : processes)
    if (process.is_halted() && !has_failed(process)) return "a dead rank has not been reported";
  for (const ShardId id : view().shards())
    if (const Placement shard = view().placement(id); shard.state != PlacementState::lost && !is_at_rest(id))
      return fmt::format("{} is {}", describe(id), describe(shard));
  return "";
}

void Cluster::require_no_hang() {
  const auto waits = [](Process& process) { return !process.is_halted() && !process.is_idle(); };
  run_until([&] { return std::ranges::none_of(processes, waits); }, 4 * config.rules.expel + 100 * kLease);
  for (Process& process : processes)
    if (waits(process)) world.require(false, "rank {} hangs in {}", raw(process.rank), process.what_it_waits_for());
}

void Cluster::finish() {
  heal();
  const auto settle = [this] {
    // Twice in a row, so that what was on its way to a mirror or to the log has arrived.
    int calm = 0;
    const bool settled = run_until([&] { return (calm = what_is_unsettled().empty() ? calm + 1 : 0) > 8; },
                                   8 * config.rules.expel + 60 * kLease);
    world.require(settled, "no progress: {}", settled ? "" : what_is_unsettled());
  };
  settle();
  if (stalled_ != 0) {
    end_stalls();
    settle();
  }
  give_all({Order::allreduce});
  for (Process& reader : processes)
    for (const auto& [id, allocation] : reader.allocations())
      for (const Process& owner : processes)
        if (world.random.one_in(2)) reader.give({Order::get, allocation.segment, owner.rank});
  settle();
  if (!world.violation().empty()) return;

  RankSet survivors = 0;
  for (const Process& process : processes) survivors |= process.is_halted() ? 0 : set_of(process.writer);
  audit_collectives(survivors);
  audit_copies(survivors);
  on_audit(survivors);
  words.judge();
  if (survivors != 0) wind_up();
}

void Cluster::audit_collectives(RankSet survivors) {
  std::map<RankSet, std::size_t> rounds;
  std::map<std::pair<RankSet, std::size_t>, Outcome> first;
  for (const Process& process : processes) {
    if (!(survivors & set_of(process.writer))) continue;
    for (const auto& [team, outcomes] : process.outcomes) {
      const std::size_t last = process.rounds_entered.at(team);
      bool agrees = rounds.try_emplace(team, last).first->second == last;
      for (std::size_t round = last - outcomes.size(); const Outcome& outcome : outcomes)
        agrees &= first.try_emplace({team, ++round}, outcome).first->second == outcome;
      world.require(agrees, "rank {} disagrees about a collective of team {:x}", raw(process.rank), team);
    }
  }
}

void Cluster::audit_copies(RankSet survivors) {
  if (survivors == 0) return;
  const Process& witness = processes[std::countr_zero(survivors)];
  for (std::uint32_t index = 0; index < kShardKinds.size() * ranks(); ++index) {
    const ShardId shard{index};
    const Placement placement = view().placement(shard);
    if (placement.state == PlacementState::lost) continue;
    const auto copy_on = [&](NodeId node) {
      return agent(node).lanes[lane_of(shard, config.rules.lanes)].lane->copy_of(shard);
    };
    const Replica* primary = copy_on(placement.primary);
    const Replica* mirror = placement.mirror == kNoNode ? primary : copy_on(placement.mirror);
    bool equal = primary && mirror && primary->segments() == mirror->segments() &&
                 primary->receipts().size() == mirror->receipts().size() &&
                 primary->receipts().cells() == mirror->receipts().cells();
    if (equal)
      for (const auto& [id, bytes] : primary->segments())
        equal &= std::memcmp(primary->find(id, bytes), mirror->find(id, bytes), bytes) == 0;
    world.require(equal, "the copies of {} differ", describe(shard));
    if (!equal) return;

    for (const auto& [id, allocation] : witness.allocations()) {
      const Segment& segment = allocation.segment;
      if (segment.part(owner_of(shard)).shard != shard || !(allocation.holders & set_of(owner_of(shard)))) continue;
      if (segment.unmirrored && view().node(placement.primary).failed_at > allocation.failures) continue;
      const std::byte* base = primary->find(id, segment.bytes());
      world.require(base != nullptr, "{} has lost a segment", describe(shard));
      if (base == nullptr) continue;
      model.audit({shard, id}, load<Words>(base + segment.start), survivors);
      if (config.mixes) words.audit({shard, id}, {base, segment.start});
    }
  }
}

void Cluster::audit_room_for_tallies() {
  for (const Machine& machine : machines)
    for (const auto& agent : machine.agents)
      for (const ShardId shard : view().shards()) {
        if (!agent->is_running()) break;
        const Replica* copy = agent->lanes[lane_of(shard, config.rules.lanes)].lane->copy_of(shard);
        if (copy == nullptr || copy->receipts().size() == 0) continue;
        const Receipts& receipts = copy->receipts();
        const std::uint32_t room = receipts.plan().room({view().layout().ranks(), config.rules.lanes});
        const bool is_as_planned = receipts.cells() <= receipts.plan().cells &&
                                   receipts.size() + receipts.tallies(Receipts::archived).size() <= room;
        world.require(is_as_planned && copy->find(receipts.pool(), room * kTallyRoom) != nullptr,
                      "a copy of {} has tallies for which no room is set aside", describe(shard));
      }
}

void Cluster::wind_up() {
  for (Process& process : processes) {
    if (process.is_halted()) continue;
    Agent& home = agent(view().layout().home(process.rank));
    home.memory.local_rank(process.local_rank).finalised = true;
    process.halt();
    home.conductor.report_exit(process.local_rank);
  }
  world.require(run_until([this] { return view().over(); }), "the job does not end");
}

}  // namespace ferry::sim
