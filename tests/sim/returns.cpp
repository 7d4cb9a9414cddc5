#include "sim/returns.h"

namespace ferry::sim {
namespace {

// The failures that the process had been told of when it entered that round of the whole job.
std::uint32_t told_before(const Process& process, RankSet everybody, std::size_t round) {
  const std::size_t own_rounds = round - 1 - process.admission.rounds;
  return own_rounds == 0 ? process.admission.failures : process.outcomes.at(everybody)[own_rounds - 1].failures;
}

}  // namespace

Returns::Returns(Cluster& cluster) : cluster_(cluster), everybody_(set_of(Rank{cluster.ranks()}) - 1) {
  for (Process& process : cluster_.processes) watch(process);
}

void Returns::add(const Step& step) {
  steps_.push_back(step);
  for (Process& process : cluster_.processes) give(process, step, false);
}

void Returns::give(Process& process, const Step& step, bool has_run_round) const {
  if (!has_run_round) process.give(step.round);
  give_work(process);
  for (const RankSet group : step.groups)
    if (!has_run_round && (group & set_of(process.rank)) != 0) process.give({.what = Order::allreduce, .team = group});
}

void Returns::start(Rank rank) {
  const Layout& layout = cluster_.view().layout();
  Agent& agent = cluster_.agent(layout.home(rank));
  cluster_.world.trace("a new process of rank {} starts", raw(rank));
  agent.conductor.callers[layout.local_rank(rank)] = [this, &agent, rank] { let_in(agent, rank); };
  agent.conductor.ring();
}

bool Returns::is_starting(Rank rank) const {
  const Layout& layout = cluster_.view().layout();
  return cluster_.agent(layout.home(rank)).conductor.callers.contains(layout.local_rank(rank));
}

void Returns::kill_starting(Rank rank) {
  const Layout& layout = cluster_.view().layout();
  ConductorThread& conductor = cluster_.agent(layout.home(rank)).conductor;
  if (conductor.callers.erase(layout.local_rank(rank)) == 0) return;
  cluster_.world.trace("FAULT: the new process of rank {} is gone", raw(rank));
  conductor.report_exit(layout.local_rank(rank));
}

void Returns::keep_filling(Time end) {
  World& world = cluster_.world;
  const View& view = cluster_.view();
  // Each writer is a bit of a RankSet.
  if (world.now() >= end || view.over() || cluster_.processes.size() + cluster_.ranks() > 64) return;
  const Rank rank{world.random.below(cluster_.ranks())};
  const NodeId home = view.layout().home(rank);
  cluster_.restart(home);
  const Process& last = cluster_.process(rank);
  const bool has_room = last.is_halted() || &last.agent() != &cluster_.agent(home);
  const bool may_start = view.is_vacant(rank) || &last.agent() != &cluster_.agent(home);
  if (view.wants_ranks() && has_room && may_start && !is_starting(rank)) {
    start(rank);
    if (world.random.one_in(4)) world.after(world.random.any_scale_up_to(kLease), [=, this] { kill_starting(rank); });
  }
  world.after(world.random.up_to(2 * kLease / cluster_.ranks()), [=, this] { keep_filling(end); });
}

// All who are counted in a round agree on the earlier ones, so the longest lived of those who entered it can tell.
void Returns::let_in(Agent& agent, Rank rank) {
  Process& process = cluster_.add_process(agent, rank);
  const RankAdmission& admission = process.admission = agent.memory.local_rank(process.local_rank).admission;
  cluster_.world.trace("rank {} is back as writer {}, after round {}", raw(rank), raw(process.writer),
                       admission.rounds);
  const Process* teacher = nullptr;
  for (const Process& other : cluster_.processes)
    if (other.records.contains(admission.rounds) &&
        (teacher == nullptr || cluster_.end_of(other) > cluster_.end_of(*teacher)))
      teacher = &other;
  cluster_.world.require(teacher != nullptr && admission.door != Door{}, "rank {} came through no door", raw(rank));
  if (teacher == nullptr) return;

  process.adopt(teacher->records.at(admission.rounds));
  process.note_ended(writers_ended_by(admission.failures));
  process.rounds_entered[everybody_] = admission.rounds;
  for (std::size_t round = 1; round <= steps_.size(); ++round) {
    for (const RankSet group : steps_[round - 1].groups) process.rounds_entered[group] += round <= admission.rounds;
    if (round >= admission.rounds) give(process, steps_[round - 1], round == admission.rounds);
  }
  watch(process);
  on_newcomer(process);
}

void Returns::watch(Process& process) {
  process.on_outcome = [this, &process, check = process.on_outcome](RankSet team, const Outcome& outcome) {
    check(team, outcome);
    if (team != everybody_) return;
    check_news(process, team, outcome);
    process.note_ended(writers_ended_by(outcome.failures));
  };
}

// A round warns if and only if somebody in it has not been told of some death.
void Returns::check_news(const Process& process, RankSet team, const Outcome& outcome) const {
  const std::size_t round = process.rounds_entered.at(team);
  std::uint32_t told = outcome.failures;
  for (const Process& member : cluster_.processes)
    if (member.admission.rounds < round && cluster_.end_of(member) > outcome.failures &&
        member.rounds_entered.contains(team) && member.rounds_entered.at(team) >= round)
      told = std::min(told, told_before(member, team, round));
  const bool has_news = std::ranges::any_of(
      cluster_.ends, [&](const auto& end) { return end.second > told && end.second <= outcome.failures; });
  cluster_.world.require(has_news == (outcome.warning == FERRY_ERR_RANKS_FAILED), "rank {} got warning {} in round {}",
                         raw(process.rank), outcome.warning, round);
}

RankSet Returns::writers_ended_by(std::uint32_t failures) const {
  RankSet writers = 0;
  for (const Process& process : cluster_.processes)
    if (cluster_.end_of(process) <= failures) writers |= set_of(process.writer);
  return writers;
}

}  // namespace ferry::sim
