#include "inspect/diagnosis.h"

#include <fmt/ranges.h>

#include "inspect/words.h"

namespace ferry::inspect {
namespace {

using For = Waiter::For;
using Team = decltype(Waiter::team);

class Detective {
 public:
  explicit Detective(const Snapshot& job) : job_(job) {
    for (const auto& [id, node] : job.nodes) {
      if (health_of(job, id) == Health::failed) continue;
      for (const RankReport& rank : node.ranks) local_ranks_[rank.rank] = {id, rank.state};
      for (const HeldStripes& held : node.held_stripes) stopped_holders_[held.target].insert(held.holder);
      for (const Waiter& waiter : node.waiters) {
        calls_[waiter.rank] = waiter.call;
        if (waiter.what == For::collective) entered_[waiter.team].insert(waiter.rank);
      }
    }
  }

  Holdup explain(std::uint32_t node, const Waiter& waiter) {
    Holdup holdup{{waiter.rank}, waiter.call, waiter.what, waiter.seconds};
    if (waiter.what == For::collective) {
      const auto [verdict, is_new] = verdicts_.try_emplace(waiter.team);
      if (is_new) explain_collective(waiter.team, verdict->second);
      holdup.awaited_ranks = verdict->second.awaited_ranks;
      holdup.awaited_nodes = verdict->second.awaited_nodes;
      holdup.reason = verdict->second.reason;
      return holdup;
    }
    holdup.targets = {waiter.target};
    holdup.array = waiter.array;
    if (waiter.what == For::value) {
      holdup.reason = "for a value that no rank has written yet";
      return holdup;
    }
    if (waiter.holders.empty()) {
      explain_transfer(node, waiter, holdup);
      return holdup;
    }
    holdup.awaited_ranks = waiter.holders;
    holdup.reason = fmt::format("for a {}, held by {}", waiter.what == For::mutex ? "mutex" : "lock on its memory",
                                introduce(waiter.holders));
    return holdup;
  }

 private:
  struct LocalRank {
    std::uint32_t node;
    RankReport::State state;
  };

  bool is_in_trouble(std::uint32_t node) const { return node != kNobody && health_of(job_, node) > Health::unseen; }
  std::string trouble_of(std::uint32_t node) const {
    const Health health = health_of(job_, node);
    if (health == Health::failed) return "which has failed";
    if (health == Health::silent) return "which is silent";
    if (health == Health::half_failed) return "which is half-failed: " + ailment_of(job_.nodes.at(node));
    return fmt::format("whose agent is {}", kHealthNames[raw(health)]);
  }

  std::string doing(std::uint32_t rank) const {
    constexpr std::array kStates{"not yet through ferry_init", "busy", "stopped", "finalised", "exited"};
    if (!local_ranks_.contains(rank)) return job_.view.failed_ranks.contains(rank) ? "failed" : "not seen from here";
    const RankReport::State state = local_ranks_.at(rank).state;
    if (state == RankReport::State::running && calls_.contains(rank)) return "waiting in " + calls_.at(rank);
    return kStates.at(raw(state));
  }

  // "rank 5 (node 1, stopped) and ranks 8-9 (node 2, waiting in ferry_get)"
  std::string introduce(const Ranks& ranks) const {
    std::map<std::string, std::pair<Ranks, Ranks>> groups;
    for (std::uint32_t rank : ranks) {
      auto& [members, nodes] = groups[doing(rank)];
      members.insert(rank);
      if (local_ranks_.contains(rank)) nodes.insert(local_ranks_.at(rank).node);
    }
    std::vector<std::string> parts;
    for (const auto& [activity, group] : groups)
      parts.push_back(fmt::format("{} ({}{})", named("rank", group.first),
                                  group.second.empty() ? "" : named("node", group.second) + ", ", activity));
    return fmt::format("{}", fmt::join(parts, " and "));
  }

  // Follows the op from the waiter's agent to the primary and the mirror, and names the first obstacle.
  void explain_transfer(std::uint32_t node, const Waiter& waiter, Holdup& holdup) const {
    const auto blame = [&](std::uint32_t culprit, const char* role) {
      holdup.awaited_nodes = {culprit};
      holdup.reason = fmt::format("for {}node {}, {}", role, culprit, trouble_of(culprit));
    };
    if (is_in_trouble(node)) return blame(node, "its own ");
    if (is_in_trouble(waiter.primary)) return blame(waiter.primary, "");
    if (const auto holders = stopped_holders_.find(waiter.target); holders != stopped_holders_.end()) {
      holdup.awaited_ranks = holders->second;
      holdup.reason = "for a lock on its memory, held by " + introduce(holders->second);
    } else if (is_in_trouble(waiter.mirror)) {
      blame(waiter.mirror, "the mirror on ");
    } else if (waiter.state == PlacementState::repairing) {
      holdup.reason = fmt::format("for node {} to finish a repair", waiter.primary);
    } else if (waiter.state != PlacementState::serving) {
      holdup.reason = "for the mirror to take over";
    } else {
      holdup.reason = fmt::format("for an answer from node {}", waiter.primary);
    }
  }

  void explain_collective(const Team& team, Holdup& holdup) const {
    Ranks unseen;
    for (const auto& [first, count] : team)
      for (std::uint32_t rank = first; rank < job_.view.ranks && rank - first < count; ++rank) {
        if (job_.view.failed_ranks.contains(rank)) continue;
        const auto local_rank = local_ranks_.find(rank);
        if (local_rank == local_ranks_.end()) {
          unseen.insert(rank);
          continue;
        }
        if (!entered_.at(team).contains(rank)) holdup.awaited_ranks.insert(rank);
        if (is_in_trouble(local_rank->second.node)) holdup.awaited_nodes.insert(local_rank->second.node);
      }
    std::vector<std::string> parts;
    if (!holdup.awaited_ranks.empty()) parts.push_back("for " + introduce(holdup.awaited_ranks) + " to enter");
    std::map<std::string, Ranks> troubles;
    for (std::uint32_t node : holdup.awaited_nodes) troubles[trouble_of(node)].insert(node);
    for (const auto& [trouble, nodes] : troubles) parts.push_back("for " + named("node", nodes) + ", " + trouble);
    if (!unseen.empty()) parts.push_back("perhaps for " + introduce(unseen));
    if (parts.empty()) parts.push_back("for the agents to agree; every rank has entered");
    holdup.reason = fmt::format("{}", fmt::join(parts, "; "));
  }

  const Snapshot& job_;
  std::map<std::uint32_t, LocalRank> local_ranks_;  // These two are by rank.
  std::map<std::uint32_t, std::string> calls_;
  std::map<std::uint32_t, Ranks> stopped_holders_;  // By the rank whose memory they have locked.
  std::map<Team, Ranks> entered_;
  std::map<Team, Holdup> verdicts_;
};

}  // namespace

Health health_of(const Snapshot& job, std::uint32_t node) {
  if (job.view.vacant_nodes.contains(node)) return Health::vacant;
  if (job.view.failed_nodes.contains(node)) return Health::failed;
  const auto report = job.nodes.find(node);
  const auto agent = report != job.nodes.end() ? report->second.agent : NodeReport::Agent::running;
  if (agent == NodeReport::Agent::expelled) return Health::failed;
  if (agent != NodeReport::Agent::running)
    return agent == NodeReport::Agent::stopped ? Health::stopped : Health::stalled;
  if (report != job.nodes.end() && report->second.ailment != Ailment::none) return Health::half_failed;
  if (job.view.absent_nodes.contains(node)) return Health::joining;
  if (report != job.nodes.end()) return Health::up;
  const auto misses_it = [&](const auto& other) { return other.second.silent_nodes.contains(node); };
  return std::ranges::any_of(job.nodes, misses_it) ? Health::silent : Health::unseen;
}

std::string ailment_of(const NodeReport& node) {
  if (node.ailment == Ailment::stuck_lane) return fmt::format("its lane {} is stuck", node.stuck_lane);
  if (node.ailment == Ailment::no_descriptors) return "it has no descriptors for connections (see ulimit -n)";
  return fmt::format("pings pass, but large messages to or from {} do not", named("node", node.no_data_with));
}

ShardState state_of(const ShardReport& shard) {
  if (shard.state == PlacementState::serving)
    return shard.mirror == kNobody ? ShardState::unprotected : ShardState::moved;
  if (shard.state == PlacementState::repairing) return ShardState::repairing;
  return shard.state == PlacementState::orphaned ? ShardState::orphaned : ShardState::lost;
}

std::optional<RepairReport> repair_of(const Snapshot& job, std::uint32_t rank) {
  const ShardReport& shard = job.view.shards.at(rank);
  const auto sender = job.nodes.find(shard.primary);
  if (state_of(shard) != ShardState::repairing || sender == job.nodes.end() || !sender->second.repairs.contains(rank))
    return {};
  return sender->second.repairs.at(rank);
}

std::vector<Holdup> holdups(const Snapshot& job, double least) {
  Detective detective(job);
  std::map<std::tuple<std::string, For, std::string, std::string>, Holdup> groups;
  for (const auto& [id, node] : job.nodes)
    for (const Waiter& waiter : node.waiters) {
      if (health_of(job, id) == Health::failed) break;
      // Whoever is in a collective belongs with those that have waited longer in it.
      if (waiter.seconds < least && waiter.what != For::collective) continue;
      const Holdup one = detective.explain(id, waiter);
      Holdup& group = groups.try_emplace({one.call, one.what, one.reason, one.array}, one).first->second;
      group.ranks.insert(waiter.rank);
      group.targets.insert(one.targets.begin(), one.targets.end());
      group.seconds = std::max(group.seconds, one.seconds);
    }
  std::vector<Holdup> sorted;
  for (auto& [key, group] : groups)
    if (group.seconds >= least) sorted.push_back(std::move(group));
  std::ranges::stable_sort(sorted, std::greater(), &Holdup::seconds);
  return sorted;
}

std::string describe(const Holdup& holdup, std::size_t room) {
  const auto shortly = [room](const Ranks& ranks) {
    return list_of(ranks).size() > room ? counted(ranks.size(), "rank") : named("rank", ranks);
  };
  return fmt::format("{} in {}{}{}, {}: {}", shortly(holdup.ranks), holdup.call,
                     holdup.array.empty() ? "" : " of " + holdup.array,
                     holdup.targets.empty() ? "" : " on " + shortly(holdup.targets), time_of(holdup.seconds),
                     holdup.reason);
}

}  // namespace ferry::inspect
