// The name by which observers know a job. Agents have room for 128 letters.
#pragma once

#include <string>

#include "base/data/checksum.h"
#include "memory/telemetry/telemetry.h"

namespace ferry {

// A longer name ends in a checksum of the whole, so that no other job passes for it. A label is its own label.
inline std::string label_of_job(const std::string& name) {
  constexpr std::size_t kRoom = sizeof AgentInfo::job;
  if (name.size() <= kRoom) return name;
  const std::string end = '~' + std::to_string(checksum_of(std::as_bytes(std::span(name))));
  return name.substr(0, kRoom - end.size()) + end;
}

}  // namespace ferry
