// A snapshot as `ferry status` gives it. Waits of less than `least_wait` seconds are left out.
#pragma once

#include "inspect/snapshot.h"

namespace ferry::inspect {

std::string headline(const Snapshot& job);
std::string status_text(const Snapshot& job, double least_wait);
nlohmann::ordered_json status_json(const Snapshot& job, double least_wait);

}  // namespace ferry::inspect
