#pragma once

#include <span>

#include "inspect/snapshot.h"

namespace ferry::inspect {

// The counters of these jobs' nodes, in Prometheus's text format.
std::string prometheus_text(std::span<const Snapshot> jobs);

}  // namespace ferry::inspect
