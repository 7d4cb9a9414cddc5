// Names for the stretches that this process reads and writes (Action::in_stretch).
#pragma once

#include <atomic>

#include "lib/node/attachment.h"

namespace ferry {

// The numbers begin at the time, so they differ from those of the rank's earlier processes.
inline RowName new_row_name(const Attachment& attachment) {
  static std::atomic<std::uint64_t> next = Clock::now().time_since_epoch().count();
  return {attachment.rank(), next++};
}

}  // namespace ferry
