#include "inspect/headroom.h"

#include <fmt/format.h>

#include "inspect/copies.h"
#include "inspect/diagnosis.h"
#include "inspect/words.h"

namespace ferry::inspect {
namespace {

// Who holds which copy, and what room is left.
class Holdings {
 public:
  explicit Holdings(bool keeps_zones_apart = false) : keeps_zones_apart_(keeps_zones_apart) {}

  void add(std::uint32_t id, const NodeReport& report) {
    const auto host = hosts_.try_emplace(report.place(), hosts_.size()).first;
    spare_.resize(hosts_.size());
    spare_[host->second] = report.spare_bytes;
    nodes_[id] = {host->second, zones_.try_emplace(report.machine.zone, zones_.size()).first->second,
                  report.allowance_bytes};
    for (const auto& [name, bytes] : report.copies) {
      Shard& shard = shards_[name];
      shard.bytes = std::max(shard.bytes, bytes);
      shard.second = std::exchange(shard.first, id);
    }
  }

  std::vector<std::uint32_t> nodes() const {
    std::vector<std::uint32_t> ids;
    for (const auto& [id, node] : nodes_) ids.push_back(id);
    return ids;
  }

  std::uint64_t total_room() const {
    std::uint64_t total = 0;
    for (const auto& [id, node] : nodes_) total += room_of(node);
    return total;
  }

  // Other nodes of its machine can use the memory that it held.
  void crash(std::uint32_t id) {
    for (auto& [name, shard] : shards_) {
      if (shard.first == id) std::swap(shard.first, shard.second);
      if (shard.second != id) continue;
      shard.second = kNobody;
      spare_[nodes_.at(id).host] += shard.bytes;
    }
    nodes_.erase(id);
  }

  // A copy on a node that does not count.
  void add_elsewhere(ShardId name, std::uint64_t bytes) { shards_[name].bytes = std::max(shards_[name].bytes, bytes); }

  // Returns the bytes for which no mirror was found.
  std::uint64_t find_mirrors() {
    std::uint64_t lacking = 0;
    for (auto& [name, shard] : shards_) {
      if (shard.first == kNobody) lacking += place(shard.first, shard);
      if (shard.second == kNobody) lacking += place(shard.second, shard);
    }
    return lacking;
  }

  bool may_run_out_of_places() const {
    return std::ranges::any_of(shards_, [this](const auto& entry) {
      return entry.second.second == kNobody && entry.second.bytes > 0 && may_be_crowded_out(entry.second);
    });
  }

 private:
  struct Node {
    std::size_t host, zone;
    std::uint64_t allowance;
  };
  struct Shard {
    std::uint64_t bytes = 0;
    std::uint32_t first = kNobody, second = kNobody;
  };

  std::uint64_t room_of(const Node& node) const { return std::min(node.allowance, spare_[node.host]); }

  bool may_take(std::uint32_t id, const Shard& shard) const {
    const Node& node = nodes_.at(id);
    if (room_of(node) < shard.bytes || id == shard.first) return false;
    if (shard.first == kNobody) return true;
    const Node& holder = nodes_.at(shard.first);
    return keeps_zones_apart_ ? node.zone != holder.zone : hosts_.size() == 1 || node.host != holder.host;
  }

  // Whether the other copies that must move are many enough, and large enough, to fill all nodes that may take it.
  bool may_be_crowded_out(const Shard& shard) const {
    std::uint64_t rivals = 0, bytes = 0, largest = 1;
    for (const auto& [name, other] : shards_) {
      const int copies = (other.first == kNobody) + (other.second == kNobody) - (&other == &shard);
      if (copies > 0 && other.bytes > 0)
        rivals += copies, bytes += copies * other.bytes, largest = std::max(largest, other.bytes);
    }
    std::uint64_t rivals_to_fill = 0, bytes_to_fill = 0;
    for (const auto& [id, node] : nodes_) {
      if (!may_take(id, shard)) continue;
      rivals_to_fill += (room_of(node) - shard.bytes) / largest + 1;
      bytes_to_fill += room_of(node) - shard.bytes + 1;
    }
    return rivals >= rivals_to_fill && bytes >= bytes_to_fill;
  }

  // Fills one of the shard's two places. Returns the bytes that did not fit.
  std::uint64_t place(std::uint32_t& holder, const Shard& shard) {
    holder = roomiest_except(shard.first);
    Node& node = nodes_.at(holder);
    if (room_of(node) < shard.bytes) return shard.bytes;
    node.allowance -= shard.bytes;
    spare_[node.host] -= shard.bytes;
    return 0;
  }

  std::uint32_t roomiest_except(std::uint32_t holder) const {
    std::uint32_t best = kNobody;
    std::uint64_t most = 0;
    for (const auto& [id, node] : nodes_) {
      if (id == holder || (best != kNobody && room_of(node) <= most)) continue;
      if (keeps_zones_apart_ && holder != kNobody && node.zone == nodes_.at(holder).zone) continue;
      best = id;
      most = room_of(node);
    }
    return best;
  }

  bool keeps_zones_apart_;
  std::map<NodeReport::Place, std::size_t> hosts_;
  std::map<std::string, std::size_t> zones_;
  std::vector<std::uint64_t> spare_;  // By host. Its nodes share it.
  std::map<std::uint32_t, Node> nodes_;
  std::map<ShardId, Shard> shards_;
};

// Crashes the node that leaves the most without a mirror, or else the least room. Returns the former.
std::uint64_t crash_worst(Holdings& holdings) {
  std::optional<Holdings> worst;
  std::uint64_t most_lacking = 0;
  for (const std::uint32_t victim : holdings.nodes()) {
    Holdings after = holdings;
    after.crash(victim);
    most_lacking = std::max(most_lacking, after.find_mirrors());
    if (!worst || after.total_room() < worst->total_room()) worst = std::move(after);
  }
  holdings = std::move(*worst);
  return most_lacking;
}

Holdings holdings_of(const Snapshot& job, const Ranks& staying, bool keeps_zones_apart) {
  Holdings holdings(keeps_zones_apart);
  for (const auto& [id, report] : job.nodes) {
    if (staying.contains(id)) holdings.add(id, report);
    for (const auto& [shard, bytes] : report.copies) holdings.add_elsewhere(shard, bytes);
  }
  return holdings;
}

std::string crashes(std::uint32_t count) { return count == 1 ? "1 crash" : fmt::format("{} crashes", count); }

}  // namespace

std::optional<Headroom> headroom_of(const Snapshot& job) {
  if (!uses_shards(job)) return std::nullopt;
  Holdings holdings;
  for (std::uint32_t id = 0; id < job.view.nodes; ++id) {
    const Health health = health_of(job, id);
    if (health == Health::unseen || health == Health::joining) return std::nullopt;
    // The others take over from a node that is stopped, so what it last reported no longer counts.
    if (health == Health::up) holdings.add(id, job.nodes.at(id));
  }
  if (holdings.nodes().size() < 2) return std::nullopt;

  Headroom headroom{.lacking_bytes = holdings.find_mirrors()};
  headroom.lacks_room_now = headroom.lacking_bytes > 0;
  while (headroom.lacking_bytes == 0 && headroom.crashes < Headroom::kMostCrashes && holdings.nodes().size() > 2) {
    headroom.lacking_bytes = crash_worst(holdings);
    headroom.crashes += headroom.lacking_bytes == 0;
  }
  return headroom;
}

std::uint64_t bytes_without_room(const Snapshot& job, const Ranks& staying, bool keeps_zones_apart) {
  Holdings holdings = holdings_of(job, staying, keeps_zones_apart);
  std::uint64_t moving = 0;  // Third copies have taken their room already, though nobody reports them as held.
  for (const auto& [id, report] : job.nodes) {
    for (const auto& [rank, repair] : report.repairs)
      if (!job.view.shards.contains(rank) || !repair_of(job, rank)) moving += repair.total_bytes;
  }
  return std::max(holdings.find_mirrors(), moving) - moving;
}

bool may_run_out_of_places(const Snapshot& job, const Ranks& staying, bool keeps_zones_apart) {
  return holdings_of(job, staying, keeps_zones_apart).may_run_out_of_places();
}

std::string describe(const Headroom& headroom) {
  const std::string lacking = volume_of(headroom.lacking_bytes);
  if (headroom.lacks_room_now) return fmt::format("too little: no node can mirror {}", lacking);
  if (headroom.crashes == 0 && headroom.lacking_bytes > 0)
    return fmt::format("too little for new mirrors: a crash would leave {} unprotected", lacking);
  if (headroom.crashes == 0) return "a crash would leave one node, and so no mirrors";
  const std::string enough = "enough for new mirrors after " + crashes(headroom.crashes);
  if (headroom.lacking_bytes > 0) return fmt::format("{}; one more would leave {} unprotected", enough, lacking);
  return enough + (headroom.crashes == Headroom::kMostCrashes ? " or more" : "; one more would leave one node");
}

}  // namespace ferry::inspect
