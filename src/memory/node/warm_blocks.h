// Blocks that were freed lately. They keep their pages on the Heap's shelf, for the next allocation of their size.
// Zeroing a page is ten to twenty times cheaper than giving it to the kernel and taking another, and spares every
// process on the node a page fault. Thread-safe. journal/collectives.md and journal/allocation.md have the figures.
#pragma once

#include <deque>
#include <mutex>

#include "memory/node/node_memory.h"

namespace ferry {

class Heap;

class WarmBlocks {
 public:
  // Other programs cannot ask for the room, so a block of a huge page or more stays only this long.
  static constexpr Duration kLifeOfLarge = 1s;

  WarmBlocks(const NodeMemory& memory, Heap& heap) : memory_(memory), heap_(heap) {}

  // Sizes are whole pages. A block `is_backed` if all of it has memory.
  [[nodiscard]] bool keep(Place place, std::uint64_t bytes, bool is_backed);  // Otherwise it is still the caller's.
  Place take(std::uint64_t bytes);                                            // Zeroed, or nowhere.
  void discard_all();
  Instant discard_old(Instant now);  // Returns when the next will be old.

 private:
  struct Block {
    Place place;
    std::uint64_t bytes, ticket;
    Instant expires = kNever;  // Until discard_old has seen it.
  };
  struct Pile {
    std::deque<Block> blocks;  // The newest first. The Heap may have cleared any off its shelf.
    std::atomic<std::uint64_t> bytes = 0;
  };

  Pile& pile_for(std::uint64_t bytes);
  void discard_oldest(Pile& pile);

  const NodeMemory& memory_;
  Heap& heap_;
  std::mutex mutex_;
  Pile small_, large_;
};

}  // namespace ferry
