#include "armci/slabs.h"

#include <unistd.h>

#include <algorithm>
#include <vector>

#include "armci/meeting.h"
#include "armci/memory.h"
#include "armci/waiting.h"
#include "base/data/range_set.h"
#include "base/job/ids.h"

namespace ferry::armci {
namespace {

// All sizes are those of one rank's part.
constexpr std::size_t kBlockUnit = 4 * KiB, kLargestBlock = 32 * MiB;
constexpr std::size_t kSlabUnit = 2 * MiB, kLargestSlab = 2 * kLargestBlock;  // The unit is a huge page.
constexpr std::size_t kMostEmptyBytes = kLargestSlab;
// One small array can keep a whole slab from being freed, so it is their total that must be bounded.
constexpr std::size_t kMostBytes = 256 * MiB, kShareOfMemory = 16;

struct Slab {
  ferry_segment segment;
  std::size_t bytes;
  RangeSet free;
  std::size_t blocks = 0;
};
std::vector<Slab> slabs;  // The oldest first. Blocks come from the first that has room, so the newest empty soonest.
std::uint64_t budget = 0;

std::size_t total_bytes(bool only_empty) {
  std::size_t bytes = 0;
  for (const Slab& slab : slabs)
    if (!only_empty || slab.blocks == 0) bytes += slab.bytes;
  return bytes;
}

// The slabs double with each new one, so that a program soon stops needing any more.
bool add_slab(std::size_t block_bytes) {
  const std::size_t held = total_bytes(false), room = (budget - held) / kSlabUnit * kSlabUnit;
  const std::size_t bytes = std::min({round_up(std::max(2 * block_bytes, held), kSlabUnit), kLargestSlab, room});
  if (bytes < block_bytes) return false;
  const std::optional<ferry_segment> segment = try_world_segment(bytes);
  if (segment) slabs.push_back({*segment, bytes, RangeSet(0, bytes)});
  return segment.has_value();
}

std::optional<Block> take_from(Slab& slab, std::size_t bytes) {
  const auto offset = slab.free.take(bytes, kBlockUnit);
  if (!offset) return std::nullopt;
  ++slab.blocks;
  return Block{slab.segment, *offset, bytes};
}

// The newest go first.
void keep_empty_at_most(std::size_t bytes) {
  for (std::size_t i = slabs.size(); i-- > 0;) {
    if (slabs[i].blocks > 0 || total_bytes(true) <= bytes) continue;
    patiently([&] { return ferry_free(slabs[i].segment); });
    slabs.erase(slabs.begin() + i);
  }
}

}  // namespace

void open_slabs() {
  std::uint64_t memory = sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE), neighbours = 0;
  if (raw(job.settings.memory) != 0) memory = std::min(memory, raw(job.settings.memory));
  for (int rank = 0; rank < job.world.size; ++rank) neighbours += ferry_node_of(rank) == ferry_node_of(job.world.rank);
  budget = std::min<std::uint64_t>(kMostBytes, memory / neighbours / kShareOfMemory);
  combine(job.world, &budget, 1, MPI_UINT64_T, MPI_MIN);
}

void close_slabs() {
  slabs.clear();
  budget = 0;
}

std::optional<Block> take_block(std::size_t bytes) {
  if (bytes > kLargestBlock) return std::nullopt;
  bytes = round_up(bytes, kBlockUnit);
  for (Slab& slab : slabs)
    if (const auto block = take_from(slab, bytes)) return block;
  if (!add_slab(bytes)) return std::nullopt;
  return take_from(slabs.back(), bytes);
}

void give_back_block(const Block& block) {
  Slab& slab = *std::ranges::find(slabs, block.segment.id, [](const Slab& slab) { return slab.segment.id; });
  slab.free.give(block.offset, block.bytes);
  --slab.blocks;
  keep_empty_at_most(kMostEmptyBytes);
}

bool free_empty_slabs() {
  const bool any = total_bytes(true) > 0;
  keep_empty_at_most(0);
  return any;
}

}  // namespace ferry::armci
