// One lane's buffers for large writes that it receives. They lie in the node's file, so that they can be lent to the
// kernel on their way to the mirror. The latest one returned is used next, since it is still in the processor's cache.
#pragma once

#include <vector>

#include "memory/heap.h"

namespace ferry {

class Spool {
 public:
  static constexpr std::size_t kStep = 64 * KiB;

  Spool(const NodeMemory& memory, Heap& heap) : memory_(memory), heap_(heap) {}

  // For up to kMaxPayload bytes. It keeps what it has taken from the heap, which the shards' quotas bound.
  std::byte* take(std::size_t bytes) {
    std::vector<std::byte*>& free = free_of(bytes);
    if (free.empty()) return memory_.at(heap_.allocate_books(round_up(bytes, kStep)));
    std::byte* buffer = free.back();
    free.pop_back();
    return buffer;
  }
  void give_back(std::byte* buffer, std::size_t bytes) { free_of(bytes).push_back(buffer); }

 private:
  std::vector<std::byte*>& free_of(std::size_t bytes) { return free_[(bytes - 1) / kStep]; }

  NodeMemory memory_;
  Heap& heap_;
  std::vector<std::byte*> free_[kMaxPayload / kStep];
};

}  // namespace ferry
