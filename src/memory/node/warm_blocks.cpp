#include "memory/node/warm_blocks.h"

#include "memory/node/heap.h"
#include "memory/pages/pages.h"

namespace ferry {
namespace {

constexpr std::uint64_t kLargestBlock = 32 * MiB;  // A lane zeroes it in one step.
constexpr std::uint64_t kSmallPerRank = 8 * MiB, kLargePerRank = 128 * MiB, kBlocksPerRank = 16;
constexpr std::uint64_t kPlenty = 16;  // Times a pile's bytes, in the room of the node and of the machine.

// By the conductor's last look. Asking the kernel costs more than zeroing, and the block was in use until now anyway.
bool has_plenty(const NodeHeader& header, std::uint64_t bytes) {
  return !header.is_recalled && !header.repair_lacks_room && header.spare.get() / kPlenty >= bytes;
}

}  // namespace

WarmBlocks::Pile& WarmBlocks::pile_for(std::uint64_t bytes) { return bytes < kHugePageBytes ? small_ : large_; }

bool WarmBlocks::keep(Place place, std::uint64_t bytes, bool is_backed) {
  const std::uint64_t ranks = memory_.shape().local_ranks, affordable = memory_.header().allowance.get() / kPlenty;
  Pile& pile = pile_for(bytes);
  const std::uint64_t most = &pile == &small_ ? kSmallPerRank * ranks : std::min(affordable, kLargePerRank * ranks);
  if (affordable < kSmallPerRank * ranks || bytes > std::min(most, kLargestBlock)) return false;
  if (&pile == &large_ && !(is_backed && has_plenty(memory_.header(), pile.bytes + bytes))) return false;
  const std::lock_guard lock(mutex_);
  pile.blocks.push_front({place, bytes, heap_.shelve(place, bytes, true)});
  pile.bytes += bytes;
  while (pile.bytes > most || pile.blocks.size() > kBlocksPerRank * ranks) discard_oldest(pile);
  return true;
}

Place WarmBlocks::take(std::uint64_t bytes) {
  Pile& pile = pile_for(bytes);
  std::unique_lock lock(mutex_);
  const auto found = std::ranges::find(pile.blocks, bytes, &Block::bytes);
  if (found == pile.blocks.end()) return {};
  const Block block = *found;
  pile.blocks.erase(found);
  pile.bytes -= bytes;
  lock.unlock();
  if (!heap_.unshelve(block.ticket)) return {};
  std::byte* const start = memory_.at(block.place);
  // The last owner of a small one need not have had memory for all of it.
  if (&pile == &large_ || reserve_pages(start, bytes))
    std::memset(start, 0, bytes);
  else
    discard_pages(start, bytes);
  return block.place;
}

void WarmBlocks::discard_all() {
  const std::lock_guard lock(mutex_);
  for (Pile* pile : {&small_, &large_})
    while (!pile->blocks.empty()) discard_oldest(*pile);
}

Instant WarmBlocks::discard_old(Instant now) {
  if (large_.bytes.load(std::memory_order_relaxed) == 0) return kNever;
  const std::lock_guard lock(mutex_);
  for (auto block = large_.blocks.begin(); block != large_.blocks.end() && block->expires == kNever; ++block)
    block->expires = now + kLifeOfLarge;
  while (!large_.blocks.empty() && large_.blocks.back().expires <= now) discard_oldest(large_);
  return large_.blocks.empty() ? kNever : large_.blocks.back().expires;
}

void WarmBlocks::discard_oldest(Pile& pile) {
  heap_.discard(pile.blocks.back().ticket);
  pile.bytes -= pile.blocks.back().bytes;
  pile.blocks.pop_back();
}

}  // namespace ferry
