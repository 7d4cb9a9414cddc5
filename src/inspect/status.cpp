#include "inspect/status.h"

#include <fmt/ranges.h>

#include "inspect/copies.h"
#include "inspect/diagnosis.h"
#include "inspect/headroom.h"
#include "inspect/outlook.h"
#include "inspect/words.h"
#include "net/socket.h"

namespace ferry::inspect {
namespace {

using Lines = std::vector<std::string>;
using Json = nlohmann::ordered_json;

constexpr std::array kRankStateNames{"starting", "running", "stopped", "finalised", "exited"};
constexpr std::array kWaitNames{"read", "write", "stripes", "mutex", "collective", "value"};

// Those between two nodes that are otherwise well, each once.
Lines blocked_path_lines(const Snapshot& job) {
  std::map<std::uint32_t, Ranks> paths;
  for (const auto& [id, node] : job.nodes)
    for (std::uint32_t other : node.no_data_with)
      if (std::max(health_of(job, id), health_of(job, other)) <= Health::unseen)
        paths[std::min(id, other)].insert(std::max(id, other));
  Lines lines;
  for (const auto& [id, others] : paths)
    lines.push_back(
        fmt::format("pings pass between node {} and {}, but large messages do not", id, named("node", others)));
  return lines;
}

std::vector<std::string> reasons_of(const VacatingReport& node) {
  std::vector<std::string> reasons;
  if ((node.reasons & raw(Vacancy::drained)) != 0) reasons.push_back("drained");
  if ((node.reasons & raw(Vacancy::leaving)) != 0) reasons.push_back("leaving");
  return reasons;
}

std::string slow_line(std::uint32_t id, const SlowReport& node) {
  const std::string why = fmt::format(": its messages waited {}, and others' {}", time_of(node.wait_us / 1e6),
                                      time_of(node.usual_wait_us / 1e6));
  return fmt::format("node {} is slow{}; it has given up {}, and holds {}", id, node.wait_us > 0 ? why : "",
                     counted(node.evictions, "shard"), node.roles);
}

std::string trouble_line(const Snapshot& job, std::uint32_t id, Health health) {
  if (health == Health::silent)
    return fmt::format("node {}{} is silent: its machine is down, frozen or cut off", id,
                       job.addresses.contains(id) ? " (" + address_text(job.addresses.at(id)) + ")" : "");
  const NodeReport& node = job.nodes.at(id);
  if (health == Health::half_failed) return fmt::format("node {} is half-failed: {}", id, ailment_of(node));
  return fmt::format("node {}: its agent (pid {} on {}) is {}, and last ran {} ago", id, node.pid, node.host,
                     kHealthNames[raw(health)], time_of(node.silent));
}

Lines node_lines(const Snapshot& job) {
  std::map<Health, Ranks> groups;
  for (std::uint32_t node = 0; node < job.view.nodes; ++node) groups[health_of(job, node)].insert(node);
  Lines lines;
  for (const auto& [health, nodes] : groups) {
    if (health > Health::joining && health < Health::failed)
      for (std::uint32_t id : nodes) lines.push_back(trouble_line(job, id, health));
    else
      lines.push_back(fmt::format("{} {}: {}{}", nodes.size(), kHealthNames[raw(health)], list_of(nodes),
                                  health == Health::unseen ? " (in the job, but with no report here)" : ""));
  }
  for (const auto& [id, node] : job.view.vacating)
    lines.push_back(
        fmt::format("node {} is {}, and {}", id, fmt::join(reasons_of(node), " and "),
                    node.roles == 0 ? "holds no shard" : "has yet to give up " + counted(node.roles, "shard")));
  for (const auto& [id, node] : job.view.slow) lines.push_back(slow_line(id, node));
  std::ranges::copy(blocked_path_lines(job), std::back_inserter(lines));
  return lines;
}

Lines rank_lines(const Snapshot& job) {
  std::map<RankReport::State, Ranks> groups;
  Lines lines;
  for (const auto& [id, node] : job.nodes)
    for (const RankReport& rank : node.ranks)
      if (!job.view.failed_ranks.contains(rank.rank)) groups[rank.state].insert(rank.rank);
  for (const auto& [state, ranks] : groups)
    lines.push_back(fmt::format("{} {}: {}", ranks.size(), kRankStateNames.at(raw(state)), list_of(ranks)));
  for (const auto& [state, ranks] :
       {std::pair("failed", job.view.dead_ranks()), std::pair("vacant", job.view.vacant_ranks)})
    if (!ranks.empty()) lines.push_back(fmt::format("{} {}: {}", ranks.size(), state, list_of(ranks)));
  for (const auto& [id, node] : job.nodes)
    for (const HeldStripes& held : node.held_stripes)
      lines.push_back(fmt::format("rank {} is stopped while it holds {} of rank {}'s memory", held.holder,
                                  counted(held.stripes, "stripe"), held.target));
  return lines;
}

std::string fate_of(const ShardReport& shard) {
  const std::string moved = fmt::format("moved from node {} to node {}", shard.home, shard.primary);
  switch (state_of(shard)) {
    case ShardState::moved:
      return moved;
    case ShardState::unprotected:
      return "unprotected, " + (shard.primary != shard.home ? moved : fmt::format("on node {}", shard.primary));
    case ShardState::repairing:
      return shard.mirror == kNobody ? fmt::format("in repair, node {} is choosing a mirror", shard.primary)
                                     : fmt::format("in repair from node {} to node {}", shard.primary, shard.mirror);
    case ShardState::orphaned:
      return fmt::format("orphaned by node {}, until the mirror takes over", shard.primary);
    default:
      return "lost";
  }
}

Lines shard_lines(const Snapshot& job) {
  if (!job.view.absent_nodes.empty()) return {"none are placed until every node has joined"};
  if (!uses_shards(job)) return {};
  std::map<std::string, std::pair<Ranks, RepairReport>> groups;
  const Ranks in_doubt = shards_in_doubt(job);
  if (!in_doubt.empty()) groups["one copy is on a silent node"].first = in_doubt;
  std::size_t usual = job.view.ranks - in_doubt.size();
  for (const auto& [rank, shard] : job.view.shards) {
    if (in_doubt.contains(rank)) continue;
    --usual;
    auto& [ranks, progress] = groups[fate_of(shard)];
    ranks.insert(rank);
    const RepairReport repair = repair_of(job, rank).value_or(RepairReport{});
    progress.sent_bytes += repair.sent_bytes;
    progress.total_bytes += repair.total_bytes;
  }
  Lines lines;
  if (usual > 0) lines.push_back(fmt::format("{} at home and mirrored", usual));
  for (const auto& [fate, group] : groups) {
    const auto& [ranks, progress] = group;
    lines.push_back(named("rank", ranks) + ": " + fate);
    if (progress.total_bytes > 0)
      lines.back() += fmt::format(", {}% of {} sent", 100 * progress.sent_bytes / progress.total_bytes,
                                  volume_of(progress.total_bytes));
  }
  return lines;
}

Lines link_lines(const Snapshot& job) {
  Lines lines;
  for (const auto& [id, node] : job.nodes) {
    for (const auto& [from, count] : node.damaged) {
      const std::string host = job.nodes.contains(from) ? " (" + job.nodes.at(from).host + ")" : "";
      lines.push_back(fmt::format("node {}{} to node {} ({}): {} rejected", from, host, id, node.host,
                                  counted(count, "damaged message")));
    }
    if (node.damaged_log_records > 0)
      lines.push_back(fmt::format("node {} ({}) and the view store: {} rejected", id, node.host,
                                  counted(node.damaged_log_records, "damaged message")));
  }
  return lines;
}

Json damaged_links(const Snapshot& job) {
  Json links = Json::array();
  for (const auto& [id, node] : job.nodes) {
    for (const auto& [from, count] : node.damaged) links.push_back({{"from", from}, {"to", id}, {"messages", count}});
    if (node.damaged_log_records > 0)
      links.push_back({{"from", "store"}, {"to", id}, {"messages", node.damaged_log_records}});
  }
  return links;
}

Lines copy_lines(const Snapshot& job) {
  const Copies copies = copies_of(job);
  const char* scope = job.nodes.size() + job.view.vacant_nodes.size() < job.view.nodes ? " on the nodes seen" : "";
  Lines lines;
  for (const auto& [bytes, verdict] : {std::pair(copies.mirrored, "mirrored, and has two copies"),
                                       std::pair(copies.unprotected, "unprotected, and has one copy"),
                                       std::pair(copies.unmirrored, "unmirrored, and would be lost with its node")})
    if (bytes > 0) lines.push_back(fmt::format("{}{} is {}", volume_of(bytes), scope, verdict));
  if (!copies.unsized.empty())
    lines.push_back(fmt::format("the memory of {}, of unknown size, is unprotected", named("rank", copies.unsized)));
  if (!copies.unmirrored_lost.empty())
    lines.push_back(fmt::format("the unmirrored memory of {} is lost", named("rank", copies.unmirrored_lost)));
  return lines;
}

Json copies_json(const Snapshot& job) {
  const Copies copies = copies_of(job);
  return {{"mirrored_bytes", copies.mirrored},
          {"unprotected_bytes", copies.unprotected},
          {"unmirrored_bytes", copies.unmirrored},
          {"unmirrored_lost", copies.unmirrored_lost}};
}

// The largest first.
std::vector<std::pair<std::string, std::uint64_t>> arrays_of(const Snapshot& job) {
  std::map<std::string, std::uint64_t> sums;
  for (const auto& [id, node] : job.nodes)
    for (const auto& [name, bytes] : node.arrays) sums[name] += bytes;
  std::vector<std::pair<std::string, std::uint64_t>> arrays(sums.begin(), sums.end());
  std::ranges::stable_sort(arrays, std::greater(), [](const auto& array) { return array.second; });
  return arrays;
}

Lines array_lines(const Snapshot& job) {
  constexpr std::size_t kMost = 5;
  const auto arrays = arrays_of(job);
  Lines lines;
  for (const auto& [name, bytes] : std::span(arrays).first(std::min(kMost, arrays.size())))
    lines.push_back(fmt::format("{} in {}", volume_of(bytes), name));
  if (arrays.size() > kMost) lines.push_back(fmt::format("and {} more", arrays.size() - kMost));
  return lines;
}

Json arrays_json(const Snapshot& job) {
  Json arrays = Json::array();
  for (const auto& [name, bytes] : arrays_of(job)) arrays.push_back({{"name", name}, {"bytes", bytes}});
  return arrays;
}

Lines room_lines(const Snapshot& job) {
  const auto headroom = headroom_of(job);
  return headroom ? Lines{describe(*headroom)} : Lines{};
}

Lines outlook_lines(const Snapshot& job) {
  const auto outlook = outlook_of(job);
  return outlook ? describe(*outlook) : Lines{};
}

Json outlook_json(const Snapshot& job) {
  const auto outlook = outlook_of(job);
  return outlook ? Json(nlohmann::json(*outlook)) : Json();
}

Json room_json(const Snapshot& job) {
  const auto headroom = headroom_of(job);
  if (!headroom) return {};
  return {{"crashes", headroom->crashes},
          {"lacking_bytes", headroom->lacking_bytes},
          {"lacks_room_now", headroom->lacks_room_now}};
}

Json or_null(std::uint32_t id) { return id == kNobody ? Json() : Json(id); }

}  // namespace

std::string headline(const Snapshot& job) {
  const std::uint64_t failovers = view_in_use(job).failovers;
  return fmt::format("job {}: {}, {}, running for {}{}", job.job, counted(job.view.nodes, "node"),
                     counted(job.view.ranks, "rank"), time_of(job.age()),
                     failovers > 0 ? ", " + counted(failovers, "failover") : "");
}

std::string status_text(const Snapshot& job, double least_wait) {
  Lines waits;
  for (const Holdup& holdup : holdups(job, least_wait)) waits.push_back(describe(holdup));
  if (waits.empty()) waits.push_back("nobody has waited for over " + time_of(least_wait));
  std::string text = headline(job) + "\n\n";
  for (auto [title, lines] :
       {std::pair("Nodes", node_lines(job)), std::pair("Ranks", rank_lines(job)), std::pair("Copies", copy_lines(job)),
        std::pair("Arrays", array_lines(job)), std::pair("Shards", shard_lines(job)),
        std::pair("Room", room_lines(job)), std::pair("Outlives", outlook_lines(job)),
        std::pair("Links", link_lines(job)), std::pair("Waiting", waits)})
    for (const std::string& line : lines) text += fmt::format("{:9}{}\n", std::exchange(title, ""), line);
  return text;
}

Json status_json(const Snapshot& job, double least_wait) {
  Json nodes = Json::array(), ranks = Json::array(), shards = Json::array(), waits = Json::array();
  Json held_stripes = Json::array();
  for (std::uint32_t id = 0; id < job.view.nodes; ++id) {
    nodes.push_back({{"node", id}, {"state", kHealthNames[raw(health_of(job, id))]}});
    if (const auto found = job.view.vacating.find(id); found != job.view.vacating.end())
      nodes.back().update({{"vacating", reasons_of(found->second)}, {"roles", found->second.roles}});
    if (const auto found = job.view.slow.find(id); found != job.view.slow.end()) {
      const SlowReport& slow = found->second;
      nodes.back()["slow"] = {{"wait_seconds", slow.wait_us / 1e6},
                              {"usual_wait_seconds", slow.usual_wait_us / 1e6},
                              {"evictions", slow.evictions}};
      nodes.back()["roles"] = slow.roles;
    }
    if (!job.nodes.contains(id)) continue;
    const NodeReport& node = job.nodes.at(id);
    nodes.back().update({{"host", node.host}, {"pid", node.pid}, {"silent_seconds", node.silent}});
    if (node.ailment != Ailment::none) nodes.back()["ailment"] = ailment_of(node);
    if (!node.no_data_with.empty()) nodes.back()["no_data_with"] = node.no_data_with;
    for (const RankReport& rank : node.ranks)
      if (!job.view.failed_ranks.contains(rank.rank))
        ranks.push_back(
            {{"rank", rank.rank}, {"node", id}, {"pid", rank.pid}, {"state", kRankStateNames.at(raw(rank.state))}});
    for (const HeldStripes& held : node.held_stripes)
      held_stripes.push_back({{"holder", held.holder}, {"target", held.target}, {"stripes", held.stripes}});
  }
  const ViewReport view = view_in_use(job);
  for (const auto& [rank, shard] : view.shards) {
    shards.push_back({{"rank", rank},
                      {"state", kShardStateNames[raw(state_of(shard))]},
                      {"home", shard.home},
                      {"primary", or_null(shard.primary)},
                      {"mirror", or_null(shard.mirror)}});
    if (const auto repair = repair_of(job, rank))
      shards.back().update({{"sent_bytes", repair->sent_bytes}, {"total_bytes", repair->total_bytes}});
  }
  for (const Holdup& holdup : holdups(job, least_wait))
    waits.push_back({{"ranks", holdup.ranks},
                     {"call", holdup.call},
                     {"array", holdup.array},
                     {"kind", kWaitNames.at(raw(holdup.what))},
                     {"seconds", holdup.seconds},
                     {"targets", holdup.targets},
                     {"awaited_ranks", holdup.awaited_ranks},
                     {"awaited_nodes", holdup.awaited_nodes},
                     {"reason", holdup.reason}});
  return {{"job", job.job},
          {"seconds", job.age()},
          {"failovers", view.failovers},
          {"evictions", view.evictions},
          {"nodes", nodes},
          {"ranks", ranks},
          {"failed_ranks", job.view.dead_ranks()},
          {"vacant_ranks", job.view.vacant_ranks},
          {"copies", copies_json(job)},
          {"arrays", arrays_json(job)},
          {"unprotected_ranks", copies_of(job).unprotected_ranks},
          {"shards", shards},
          {"room", room_json(job)},
          {"outlives", outlook_json(job)},
          {"held_stripes", held_stripes},
          {"damaged_links", damaged_links(job)},
          {"waits", waits}};
}

}  // namespace ferry::inspect
