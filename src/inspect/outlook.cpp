#include "inspect/outlook.h"

#include <fmt/ranges.h>

#include "inspect/copies.h"
#include "inspect/diagnosis.h"
#include "inspect/words.h"

namespace ferry::inspect {
namespace {

using Machines = std::map<std::uint32_t, std::string>;  // With their zones.

// Notes each machine and zone without which fewer than `least` of these would be left.
void note_needs(const Machines& machines, std::size_t least, Outlook::Places& needs) {
  std::map<std::string, std::size_t> sizes;
  for (const auto& [machine, zone] : machines) {
    if (machines.size() - 1 < least) needs.machines.insert(machine);
    if (!zone.empty() && machines.size() - ++sizes[zone] < least) needs.zones.insert(zone);
  }
}

// Reports are not of one instant. So one holder of a shard that has just been opened can name it before the other has
// heard of it. Nothing is in it until both have.
bool is_being_opened(const Snapshot& job, ShardId shard) {
  const auto shown = job.view.shards.find(raw(owner_of(shard)));
  const bool is_mirrored = shown == job.view.shards.end() ||
                           (shown->second.state == PlacementState::serving && shown->second.mirror != kNobody);
  if (kind_of(shard) == ShardKind::general || !is_mirrored) return false;
  int holders = 0;
  for (std::uint32_t id = 0; id < job.view.nodes; ++id) {
    if (job.view.failed_nodes.contains(id) || job.view.vacant_nodes.contains(id)) continue;
    const auto report = job.nodes.find(id);
    if (report == job.nodes.end()) return false;
    holders += int(report->second.copies.contains(shard));
  }
  return holders < 2;
}

// The machines that are up and have a whole copy, for each shard that is not lost. The view shows a rank's worst one.
std::map<ShardId, Machines> holders_of_shards(const Snapshot& job) {
  const auto shown = [&](Rank rank) {
    const auto found = job.view.shards.find(raw(rank));
    return found != job.view.shards.end() ? found->second : ShardReport{};
  };
  std::map<ShardId, Machines> holders;
  for (Rank rank{0}; raw(rank) < job.view.ranks; rank = Rank{raw(rank) + 1})
    if (shown(rank).state != PlacementState::lost) holders.try_emplace(shard_of(rank));
  for (const auto& [id, node] : job.nodes) {
    const Health health = health_of(job, id);
    if (health == Health::failed) continue;
    for (const auto& [shard, bytes] : node.copies) {
      const ShardReport worst = shown(owner_of(shard));
      const bool is_copying = worst.state == PlacementState::repairing || worst.state == PlacementState::orphaned;
      Machines& machines = holders[shard];
      if (health == Health::up && (!is_copying || worst.primary == id))
        machines.emplace(node.machine.number, node.machine.zone);
    }
  }
  std::erase_if(holders, [&](const auto& one) { return one.second.size() < 2 && is_being_opened(job, one.first); });
  return holders;
}

}  // namespace

std::optional<Outlook> outlook_of(const Snapshot& job) {
  if (!uses_shards(job)) return std::nullopt;
  Outlook outlook;
  Machines voters, with_ranks;
  std::uint32_t votes = 0;
  for (std::uint32_t id = 0; id < job.view.nodes; ++id) {
    const Health health = health_of(job, id);
    if (health == Health::unseen || health == Health::joining) return std::nullopt;
    if (job.nodes.contains(id) && job.nodes.at(id).machine.number == kNobody) return std::nullopt;
    if (health != Health::up) continue;
    const MachineReport& machine = job.nodes.at(id).machine;
    if (!machine.zone.empty()) outlook.zones.insert(machine.zone);
    // A member that has removed a vote knows it first.
    if (voters.empty() || (machine.has_vote && machine.votes < votes)) votes = machine.votes;
    if (machine.has_vote && !job.nodes.at(id).launcher_is_stopped) voters.emplace(machine.number, machine.zone);
    for (const RankReport& rank : job.nodes.at(id).ranks)
      if (!job.view.failed_ranks.contains(rank.rank)) with_ranks.emplace(machine.number, machine.zone);
  }

  bool is_stuck = votes > 0 && voters.size() <= votes / 2;
  note_needs(voters, votes / 2 + 1, outlook.log_needs);
  for (const auto& [shard, holders] : holders_of_shards(job)) {
    is_stuck |= holders.empty();
    note_needs(holders, 1, outlook.memory_needs);
  }
  note_needs(with_ranks, 1, outlook.program_needs);  // A job ends with its last rank, and its memory goes too.
  bool needs_machine = is_stuck, needs_zone = false;
  for (const Outlook::Places* needs : {&outlook.memory_needs, &outlook.log_needs, &outlook.program_needs}) {
    needs_machine |= !needs->machines.empty();
    needs_zone |= !needs->zones.empty();
  }
  outlook.any = needs_machine ? "nothing" : needs_zone || outlook.zones.empty() ? "machine" : "zone";
  return outlook;
}

std::vector<std::string> describe(const Outlook& outlook) {
  if (outlook.any == "zone") return {fmt::format("any one zone: {}", fmt::join(outlook.zones, ", "))};
  std::vector<std::string> lines{outlook.any == "machine" ? "any one machine" : "not every machine"};
  for (const auto& [needs, what] :
       {std::pair(outlook.memory_needs, "every copy of some memory"), std::pair(outlook.log_needs, "the job's log"),
        std::pair(outlook.program_needs, "the last ranks")}) {
    if (!needs.machines.empty())
      lines.push_back(fmt::format("not {}, which would take {}", named("machine", needs.machines), what));
    if (!needs.zones.empty())
      lines.push_back(fmt::format("not zone {}, which would take {}", fmt::join(needs.zones, " or "), what));
  }
  return lines;
}

}  // namespace ferry::inspect
