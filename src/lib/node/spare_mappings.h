// Mappings that are held only to be given up, when the process has as many as Linux allows and must make another.
#pragma once

#include <sys/mman.h>

#include <vector>

namespace ferry {

class SpareMappings {
 public:
  SpareMappings() = default;
  SpareMappings(const SpareMappings&) = delete;
  ~SpareMappings() {
    while (give_up_one()) continue;
  }

  // Each is a shared page of its own, since Linux would join private ones.
  [[nodiscard]] bool keep_at_least(std::size_t count) try {
    if (pages_.capacity() < count) pages_.reserve(2 * count);
    while (pages_.size() < count) {
      void* page = mmap(nullptr, 1, PROT_NONE, MAP_SHARED | MAP_ANONYMOUS, -1, 0);
      if (page == MAP_FAILED) return false;
      pages_.push_back(page);
    }
    return true;
  } catch (const std::bad_alloc&) {
    return false;
  }
  bool give_up_one() {
    if (pages_.empty()) return false;
    munmap(pages_.back(), 1);
    pages_.pop_back();
    return true;
  }

 private:
  std::vector<void*> pages_;
};

}  // namespace ferry
