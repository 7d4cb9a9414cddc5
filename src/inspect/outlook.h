// Which machines and zones a job could lose just now, and still have all its mirrored memory, its log and a rank.
#pragma once

#include <optional>

#include "inspect/snapshot.h"

namespace ferry::inspect {

struct Outlook {
  struct Places {
    Ranks machines;
    std::set<std::string> zones;
    NLOHMANN_DEFINE_TYPE_INTRUSIVE(Places, machines, zones)
  };

  std::string any;              // The most of which any one may go: "zone", "machine" or "nothing".
  std::set<std::string> zones;  // Those with a node that is up.
  Places memory_needs, log_needs, program_needs;
  NLOHMANN_DEFINE_TYPE_INTRUSIVE(Outlook, any, zones, memory_needs, log_needs, program_needs)
};

// Nothing unless the job was launched to outlive machines, and all nodes that may be up have reported.
std::optional<Outlook> outlook_of(const Snapshot& job);
std::vector<std::string> describe(const Outlook& outlook);

}  // namespace ferry::inspect
