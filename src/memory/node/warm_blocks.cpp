#include "memory/node/warm_blocks.h"

#include "memory/node/heap.h"
#include "memory/pages/pages.h"

namespace ferry {
namespace {

constexpr std::uint64_t kLargestBlock = kHugePageBytes - kPageBytes;  // Larger ones have huge pages, which are cheap.
constexpr std::uint64_t kBytesPerRank = 8 * MiB, kBlocksPerRank = 16;
constexpr std::uint64_t kPlenty = 16;  // Times those bytes, in what the node may still take.

}  // namespace

bool WarmBlocks::keep(Place place, std::uint64_t bytes) {
  const std::uint64_t ranks = memory_.shape().local_ranks;
  if (bytes > kLargestBlock || memory_.header().allowance.get() < kPlenty * kBytesPerRank * ranks) return false;
  const std::lock_guard lock(mutex_);
  blocks_.push_front({place, bytes, heap_.shelve(place, bytes, true)});
  bytes_ += bytes;
  while (bytes_ > kBytesPerRank * ranks || blocks_.size() > kBlocksPerRank * ranks) discard_oldest();
  return true;
}

Place WarmBlocks::take(std::uint64_t bytes) {
  std::unique_lock lock(mutex_);
  const auto found = std::ranges::find(blocks_, bytes, &Block::bytes);
  if (found == blocks_.end()) return {};
  const Block block = *found;
  blocks_.erase(found);
  bytes_ -= bytes;
  lock.unlock();
  if (!heap_.unshelve(block.ticket)) return {};
  std::byte* const start = memory_.at(block.place);
  // Its last owner need not have had memory for all of it.
  if (reserve_pages(start, bytes))
    std::memset(start, 0, bytes);
  else
    discard_pages(start, bytes);
  return block.place;
}

void WarmBlocks::discard_all() {
  const std::lock_guard lock(mutex_);
  while (!blocks_.empty()) discard_oldest();
}

void WarmBlocks::discard_oldest() {
  heap_.discard(blocks_.back().ticket);
  bytes_ -= blocks_.back().bytes;
  blocks_.pop_back();
}

}  // namespace ferry
