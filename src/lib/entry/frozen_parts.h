// The parts to which a newcomer has taken pointers on its way to the entry point. No call sees a store, so until it is
// there, its own mapping of them is read-only: a store ends the newcomer, and leaves the others' data alone.
#pragma once

#include <cstddef>
#include <map>
#include <mutex>

#include "lib/status.h"

namespace ferry {

// Thread-safe. A process has at most one that freezes anything.
class FrozenParts {
 public:
  // A part has its pages to itself. After `thaw` this does nothing.
  Status freeze(std::byte* part, std::size_t bytes);
  Status thaw();

 private:
  std::mutex mutex_;
  std::map<std::byte*, std::size_t> parts_;
  bool has_thawed_ = false;
};

}  // namespace ferry
