// Small blocks that were freed lately. They keep their pages on the Heap's shelf, for the next allocation of their
// size. Zeroing a page is some twenty times cheaper than giving it to the kernel and taking another, and spares every
// process on the node a page fault. Thread-safe. journal/collectives.md has the figures.
#pragma once

#include <deque>
#include <mutex>

#include "memory/node/node_memory.h"

namespace ferry {

class Heap;

class WarmBlocks {
 public:
  WarmBlocks(const NodeMemory& memory, Heap& heap) : memory_(memory), heap_(heap) {}

  // Sizes are whole pages.
  [[nodiscard]] bool keep(Place place, std::uint64_t bytes);  // Otherwise it is still the caller's.
  Place take(std::uint64_t bytes);                            // Zeroed, or nowhere.
  void discard_all();

 private:
  struct Block {
    Place place;
    std::uint64_t bytes, ticket;
  };

  void discard_oldest();

  const NodeMemory& memory_;
  Heap& heap_;
  std::mutex mutex_;
  std::deque<Block> blocks_;  // The newest first. The Heap may have cleared any off its shelf.
  std::uint64_t bytes_ = 0;
};

}  // namespace ferry
