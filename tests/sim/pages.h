// The simulator links its own memory/pages/pages.h in place of the kernel's: private memory, and no calls to reserve
// it.
#pragma once

#include <functional>

#include "base/data/bytes.h"
#include "memory/pages/pages.h"

namespace ferry {

// Stands in for a node's file. All of it is mapped.
class Mapping {
 public:
  Mapping(int fd, std::size_t bytes, std::size_t offset = 0);
  Mapping(const Mapping&) = delete;
  ~Mapping();
  std::byte* base() const { return base_; }

 private:
  std::byte* base_;
  std::size_t bytes_;
};

}  // namespace ferry

namespace ferry::sim {

// While this is set, reserve_pages fails. It is set for the length of a step on a machine that is full.
inline bool memory_is_short = false;

// What spare_memory says. The heap adds its shelf to this.
inline std::uint64_t memory_to_spare = UINT64_MAX / 2;

// What reserve_pages has been asked for, in all.
inline thread_local std::uint64_t bytes_reserved = 0;

// Told of pages while they still hold their bytes.
inline std::function<void(Bytes)> before_discard;

}  // namespace ferry::sim
