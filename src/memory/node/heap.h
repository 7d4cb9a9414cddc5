// The agent's allocator for segments, mirrors and gates. Thread-safe; only the agent knows what is free.
#pragma once

#include <map>
#include <mutex>
#include <set>
#include <vector>

#include "base/data/range_set.h"
#include "memory/node/warm_blocks.h"

namespace ferry {

// What a node could still take, by each of its two limits.
struct Room {
  std::uint64_t allowance = 0;  // By FERRY_MEMORY. `allocate` uses it up.
  std::uint64_t spare = 0;      // By the machine. `reserve` uses it up.

  std::uint64_t least() const { return std::min(allowance, spare); }
};

class Heap {
 public:
  // `limit` bounds what allocate has handed out at any time.
  Heap(const NodeMemory& memory, std::uint64_t limit);

  // Zeroed address space, or nowhere. Memory is taken by `reserve`.
  // Both draw first on what the caller has `earmarked`.
  Place allocate(std::uint64_t bytes, Room& earmarked);
  [[nodiscard]] bool reserve(Place place, std::uint64_t bytes, Room& earmarked);
  // If all of it `is_backed` by memory, even a large block may stay warm, until `cool` finds it old.
  void release(Place place, std::uint64_t bytes, bool is_backed = false);
  Instant cool(Instant now) { return warm_.discard_old(now); }  // Returns when to call it again.
  // As allocate, but a little beyond the limit. What is released next pays that back.
  static constexpr std::uint64_t kOverdraftPerRank = 512 * KiB;
  Place overdraw(std::uint64_t bytes);
  // How much `reserve` has asked of the kernel so far, and whether some thread is at it.
  std::uint64_t taken() const { return taken_; }
  bool is_taking() const { return being_taken_ > 0; }

  // As release, except that the bytes stay until their room is needed. Until then `unshelve` can take them back.
  // Scraps go first, since they help only while there is room for a copy of them. Returns a ticket.
  [[nodiscard]] std::uint64_t shelve(Place place, std::uint64_t bytes, bool is_scrap = false);
  [[nodiscard]] bool unshelve(std::uint64_t ticket);
  void discard(std::uint64_t ticket);
  void read_shelved(std::uint64_t ticket, std::uint64_t offset, MutableBytes to);  // Unless they are gone.

  // Sets room aside, all or none, so that two copies which do not both fit cannot each get a half and fail.
  [[nodiscard]] bool earmark(std::uint64_t bytes, Room& earmarked);
  void give_back(Room& earmarked);
  Room room() const;  // What nobody has earmarked, with the surplus. It asks the kernel.

  // The same for the agent's own small tables, which do not count against the limit. Segments may have left no room.
  Place allocate_metadata(std::uint64_t bytes);
  void release_metadata(Place place, std::uint64_t bytes);

  // An aligned huge page for a ReceivePool, or nowhere. All lanes together get NodeShape::receiving_bytes at most.
  Place allocate_receiving_page();
  void release_receiving_page(Place place);

  // Giving gigabytes back takes the kernel seconds, so it is done in steps: of what was freed, and of a recall
  // (memory/node/surplus.h). Returns whether more is left.
  bool sweep();

  // A gate is only ever reused as a gate, and is not cleared, because a paused rank may still look at it.
  Gate* allocate_gate();  // Null if there is no room.
  void release(Gate& gate);
  void unlock_gates(Holder holder);  // All that there are. That holder is gone, and was writing in none.
  std::uint64_t next_opening() { return ++openings_; }

 private:
  struct Block {
    std::uint64_t start, bytes;
    bool is_scrap = false;
  };

  Place take(std::uint64_t bytes);  // Whole pages that this process has mapped, or nowhere.
  bool sweep_garbage();
  bool can_spare(std::uint64_t bytes, std::uint64_t at_once);

  // These four need the mutex.
  void use_allowance(std::uint64_t bytes);
  void clear_shelf();
  std::uint64_t clear_scraps();  // Returns their size.
  void add_garbage(const Block& block);

  NodeMemory memory_;
  WarmBlocks warm_{memory_, *this};
  std::atomic<std::uint64_t> openings_ = 0, unchecked_ = 0, being_taken_ = 0, receiving_ = 0;
  std::atomic<std::uint64_t> taken_ = 0;
  std::atomic<std::uint64_t>& promised_;  // The sum of `spare` over all that is earmarked.
  std::atomic<bool> has_garbage_ = false;
  std::mutex mutex_;  // Guards the rest, and is never held across a system call.
  RangeSet free_;
  Counter& allowance_;
  std::map<std::uint64_t, std::uint64_t> garbage_;  // The size of each block, by its start.
  std::set<std::uint64_t> unswept_;                 // The starts of those blocks, and of the parts being swept.
  std::map<std::uint64_t, Block> shelf_;            // By ticket.
  std::atomic<std::uint64_t> shelved_ = 0;          // Its bytes. Invariant: the allowance covers them.
  std::uint64_t tickets_ = 0, overdrawn_ = 0;
  std::vector<Gate*> gates_, spare_gates_;
};

}  // namespace ferry
