#include "lib/collectives/scratch.h"

#include "lib/collectives/allocation.h"
#include "memory/node/surplus.h"

namespace ferry {
namespace {

std::uint64_t plenty_for(const NodeMemory& memory) { return 16 * Scratch::kBytes * memory.shape().local_ranks; }

}  // namespace

Scratch::Scratch(const Attachment& attachment, Rma& rma) : attachment_(attachment), rma_(rma) {
  segment_.id = SegmentId{SegmentTable::kScratchSlot};
  segment_.unmirrored = true;
}

std::byte* Scratch::take(Rounds& rounds) {
  const NodeMemory& memory = attachment_.memory();
  const Rank rank = attachment_.rank();
  const std::uint64_t plenty = plenty_for(memory);
  if (!has_part_ && memory.header().allowance.get() >= plenty && may_borrow(memory, plenty)) {
    has_part_ = true;
    if (Allocation(attachment_, rma_, rounds)
            .reserve(segment_.id, segment_, shard_of(rank, ShardKind::unmirrored), kBytes, kBytes) != FERRY_OK)
      give_up();
  }
  return has_part_ ? find(rank) : nullptr;
}

// It may be that of the rank's earlier process.
bool Scratch::give_up() {
  if (!std::exchange(has_part_, false) && find(attachment_.rank()) == nullptr) return false;
  attachment_.memory().give_back(segment_.id);
  rma_.routes.via_agent.send_control(shard_of(attachment_.rank(), ShardKind::unmirrored),
                                     {.segment = segment_.id, .verb = Verb::drop}, {});
  rma_.flusher.settle();
  return true;
}

void Scratch::make_way() {
  if (attachment_.memory().header().allowance.get() < plenty_for(attachment_.memory()) / 2) give_up();
}

std::byte* Scratch::Buffer::take(std::size_t bytes) {
  if (bytes > bytes_) {
    keep_at_most(0);
    memory_ = std::make_unique_for_overwrite<std::byte[]>(bytes);
    bytes_ = bytes;
  }
  return memory_.get();
}

void Scratch::Buffer::keep_at_most(std::size_t bytes) {
  if (bytes_ > bytes) *this = {};
}

std::byte* Scratch::find(Rank rank) const {
  return LocalPath(attachment_.memory(), shard_of(rank, ShardKind::unmirrored), segment_.id, kBytes,
                   attachment_.local_rank())
      .base();
}

}  // namespace ferry
