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

}  // namespace

std::optional<Outlook> outlook_of(const Snapshot& job) {
  if (!uses_shards(job)) return std::nullopt;
  Outlook outlook;
  std::vector<Machines> holders(job.view.ranks);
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
    for (const auto& [rank, bytes] : job.nodes.at(id).copies) {
      const auto shard = job.view.shards.find(rank);
      if (shard == job.view.shards.end() || shard->second.state == PlacementState::serving ||
          shard->second.primary == id)
        holders.at(rank).emplace(machine.number, machine.zone);
    }
  }

  bool is_stuck = votes > 0 && voters.size() <= votes / 2;
  note_needs(voters, votes / 2 + 1, outlook.log_needs);
  for (std::uint32_t rank = 0; rank < job.view.ranks; ++rank) {
    if (job.view.shards.contains(rank) && job.view.shards.at(rank).state == PlacementState::lost) continue;
    is_stuck |= holders[rank].empty();
    note_needs(holders[rank], 1, outlook.memory_needs);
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
