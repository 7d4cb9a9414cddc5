// One lane's buffers for large writes that it receives. They lie in the node's file, so that they can be lent to the
// kernel on their way to the mirror. The latest one returned is used next, since it is still in the processor's cache.
#pragma once

#include <vector>

#include "memory/heap.h"
#include "memory/pages.h"

namespace ferry {

class Spool {
 public:
  static constexpr std::size_t kStep = 64 * KiB;

  Spool(const NodeMemory& memory, Heap& heap) : memory_(memory), heap_(heap) {}

  // For up to kMaxPayload bytes. It keeps what it has taken from the heap, which the shards' quotas bound.
  std::byte* take(std::size_t bytes) {
    std::vector<std::byte*>& free = free_of(bytes);
    if (free.empty()) grow(free, round_up(bytes, kStep));
    std::byte* buffer = free.back();
    free.pop_back();
    return buffer;
  }
  void give_back(std::byte* buffer, std::size_t bytes) { free_of(bytes).push_back(buffer); }

 private:
  // The kernel looks up every page that it is lent, so a spool that is in earnest use grows by huge ones.
  void grow(std::vector<std::byte*>& free, std::size_t size) {
    const std::size_t bytes = ++growths_ > 4 ? kHugePageBytes : size;
    std::byte* start = memory_.at(heap_.allocate_books(bytes));
    (void)reserve_pages(start, bytes);
    for (std::size_t at = bytes / size * size; at > 0; at -= size) free.push_back(start + at - size);
  }
  std::vector<std::byte*>& free_of(std::size_t bytes) { return free_[(bytes - 1) / kStep]; }

  NodeMemory memory_;
  Heap& heap_;
  std::size_t growths_ = 0;
  std::vector<std::byte*> free_[kMaxPayload / kStep];
};

}  // namespace ferry
