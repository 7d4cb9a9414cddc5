// The agent's allocator for segments, mirrors and gates. Thread-safe; its books are private to the agent.
#pragma once

#include <mutex>
#include <vector>

#include "memory/node_memory.h"
#include "memory/range_set.h"

namespace ferry {

class Heap {
 public:
  // `limit` bounds what allocate has handed out at any time.
  Heap(const NodeMemory& memory, std::uint64_t limit);

  // Zeroed address space, or nowhere. Memory is taken by `reserve`.
  Place allocate(std::uint64_t bytes);
  [[nodiscard]] bool reserve(Place place, std::uint64_t bytes);
  void release(Place place, std::uint64_t bytes);

  // The same for the agent's own small tables, which do not count against the limit and cannot be refused.
  Place allocate_books(std::uint64_t bytes);
  void release_books(Place place, std::uint64_t bytes);

  // Giving gigabytes back takes the kernel seconds, so it is done in steps. Returns whether more is left.
  bool sweep();

  // A gate is only ever reused as a gate, and is not cleared, because a paused rank may still look at it.
  Gate& allocate_gate();
  void release(Gate& gate);
  std::uint64_t next_opening() { return ++openings_; }

 private:
  struct Block {
    std::uint64_t start, bytes;
  };

  Place take(std::uint64_t bytes);  // Whole pages that this process has mapped, or nowhere.

  NodeMemory memory_;
  std::atomic<std::uint64_t> openings_ = 0, unchecked_ = 0;
  std::atomic<bool> littered_ = false;
  std::mutex mutex_;  // Guards the rest, and is never held across a system call.
  RangeSet free_;
  Counter& allowance_;
  std::vector<Block> litter_;
  std::uint64_t unswept_ = 0;  // Bytes of litter, with the parts that are being swept.
  std::vector<Gate*> spare_gates_;
};

}  // namespace ferry
