// The parts to which a newcomer has taken pointers on its way to the entry point. No call sees a store, so until it is
// there, its own mapping of them is read-only: a store ends the newcomer, and leaves the others' data alone.
#pragma once

#include <sys/mman.h>

#include <map>
#include <mutex>

#include "lib/status.h"
#include "memory/pages/address_range.h"

namespace ferry {

// Thread-safe.
class FrozenParts {
 public:
  // A part has its pages to itself. After `thaw` this does nothing.
  Status freeze(std::byte* part, std::size_t bytes) {
    const std::lock_guard lock(mutex_);
    if (has_thawed_) return FERRY_OK;
    parts_[part] = bytes;
    return protect(part, bytes, PROT_READ);
  }

  Status thaw() {
    const std::lock_guard lock(mutex_);
    has_thawed_ = true;
    for (const auto& [part, bytes] : parts_)
      if (const Status status = protect(part, bytes, PROT_READ | PROT_WRITE)) return status;
    return FERRY_OK;
  }

 private:
  static Status protect(std::byte* part, std::size_t bytes, int access) {
    return mprotect(part, bytes, access) == 0 ? FERRY_OK : explain(FERRY_ERR_NO_MEMORY, why_mapping_failed());
  }

  std::mutex mutex_;
  std::map<std::byte*, std::size_t> parts_;
  bool has_thawed_ = false;
};

}  // namespace ferry
