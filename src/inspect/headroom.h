// Whether a job has the room to mirror everything again after one crash, and after the next.
//
// This plays the crashes through on paper, with the worst victim each time. It is an estimate: it gives each copy to
// the node with the most room, while the agents ask the nodes in a fixed order.
#pragma once

#include <optional>

#include "inspect/snapshot.h"

namespace ferry::inspect {

struct Headroom {
  static constexpr std::uint32_t kMostCrashes = 3;  // No more are tried.

  std::uint32_t crashes = 0;        // After this many, one after another, everything gets a mirror again.
  std::uint64_t lacking_bytes = 0;  // What finds no mirror after one more. 0 if room is not the limit.
  bool lacks_room_now = false;      // If so, `lacking_bytes` have no mirror already.
};

// Nothing unless the job mirrors on two nodes or more, and all of them have reported.
std::optional<Headroom> headroom_of(const Snapshot& job);
std::string describe(const Headroom& headroom);

// What would lack a mirror if only these nodes, two or more that have all reported, held the job's copies.
// To keep the two copies of each shard in different zones, they must be in several.
std::uint64_t bytes_without_room(const Snapshot& job, const Ranks& staying, bool keeps_zones_apart = false);
// Each primary chooses by itself. So even if all would fit, the first copies may take the only places of the last.
bool may_run_out_of_places(const Snapshot& job, const Ranks& staying, bool keeps_zones_apart);

}  // namespace ferry::inspect
