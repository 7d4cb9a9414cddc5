// Where ranks lay out long vectors for each other: a hidden, unmirrored segment that no collective has to make, since
// its id is always the same. Each rank gives itself a part when it first needs one, and only while memory is plentiful.
#pragma once

#include "lib/collectives/rounds.h"

namespace ferry {

class Scratch {
 public:
  static constexpr std::size_t kBytes = 4 * MiB;  // Of a part.

  Scratch(const Attachment& attachment, Rma& rma);

  // This rank's part, or null if it can have none.
  std::byte* take(Rounds& rounds);
  bool give_up();   // Returns whether it had one.
  void make_way();  // After an allocation. If that has left little room, a repair may need all of it.

  // Private memory, of which a little is kept from call to call, since page faults would cost more than all the
  // copying.
  class Buffer {
   public:
    std::byte* take(std::size_t bytes);  // Throws std::bad_alloc.
    void keep_at_most(std::size_t bytes);

   private:
    std::unique_ptr<std::byte[]> memory_;
    std::size_t bytes_ = 0;
  } draft, terms;

  [[nodiscard]] Target part_of(Rank rank) const { return {&segment_, shard_of(rank, ShardKind::unmirrored), kBytes}; }
  [[nodiscard]] std::byte* find(Rank rank) const;  // Null unless this process can reach that part directly.

 private:
  const Attachment& attachment_;
  Rma& rma_;
  Segment segment_;
  bool has_part_ = false;
};

}  // namespace ferry
