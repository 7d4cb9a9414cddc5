// The old bytes of a write, in the order in which it changes them.
#pragma once

#include <atomic>

#include "memory/ops/action.h"

namespace ferry {

// Saving a little at a time, just ahead of the stores, costs far less than a copy of the whole beforehand: the target
// is fetched from memory once, and the processor adds while it waits. The writer may die at any instruction. Whatever
// it has changed is then among the first `size` bytes.
struct BeforeImage {
  std::uint32_t size;
  alignas(64) std::byte bytes[kMaxPayload];

  [[gnu::always_inline]] void save(const std::byte* old, std::size_t count) {
    std::memcpy(bytes + size, old, count);
    std::atomic_signal_fence(std::memory_order_seq_cst);
    size += count;
    std::atomic_signal_fence(std::memory_order_seq_cst);
  }
};

}  // namespace ferry
