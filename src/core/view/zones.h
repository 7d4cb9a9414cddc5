// Which nodes fail together: those of a machine, and those of a zone. A job that names no zones is all in one.
#pragma once

#include <optional>
#include <set>
#include <utility>

#include "base/data/bytes.h"
#include "core/view/view.h"

namespace ferry {

// What two nodes differ in, at most. Their two copies outlive the loss of any one such thing.
enum class Distance : std::uint8_t { node, machine, zone };

inline Distance distance(const View& view, NodeId one, NodeId other) {
  if (!view.are_apart(one, other)) return Distance::node;
  return view.node(one).zone == view.node(other).zone ? Distance::machine : Distance::zone;
}

// A zone, or one machine of it.
using FaultDomain = std::pair<Zone, std::optional<std::uint64_t>>;

// All that one fault can silence together with a node of another machine, for `hearer`.
inline FaultDomain fault_domain(const View& view, NodeId id, NodeId hearer) {
  const NodeInfo& info = view.node(id);
  if (distance(view, id, hearer) == Distance::zone) return {info.zone, std::nullopt};
  return {info.zone, info.machine};
}

// Never 0.
inline std::uint64_t hash_of(const FaultDomain& domain) {
  const std::string_view zone(domain.first.letters.data(), domain.first.letters.size());
  return scramble(std::hash<std::string_view>{}(zone) + domain.second.value_or(0)) | 1;
}

// Whether `id` would be on the side of `one`, if that were cut off from `other` with its machine or zone.
inline bool sides_with(const View& view, NodeId id, NodeId one, NodeId other) {
  return distance(view, id, one) < distance(view, one, other);
}

struct Echoes {
  std::vector<NodeId> silent, answering;
};

// As View::choose_mirror. A machine or a zone falls silent all at once, and the primary watches only some of its nodes.
// To choose another of them would cost a second lease. So it is avoided, unless that brings the two copies closer.
// A zone in which several machines are silent, and none answers, is not tried at all.
NodeId choose_mirror_by(const Echoes& echoes, const View& view, Rank rank, NodeId primary,
                        const std::function<bool(NodeId)>& usable);

// Whether the shard's two copies would go together, though the job has other zones or machines, since all nodes there
// have lacked room, or are drained. A mirror that is only waiting for its turn to move does not count.
bool is_huddled(const View& view, const Placement& shard);

// Makes sure of partners in two other zones, or else in the only other one and on another machine of the node's own.
void add_witnesses_of_zones(const View& view, NodeId self, std::set<NodeId>& partners);

}  // namespace ferry
