#include "armci/slabs.h"

#include <unistd.h>

#include <algorithm>
#include <map>
#include <vector>

#include "armci/meeting.h"
#include "armci/memory.h"
#include "base/data/range_set.h"
#include "base/job/ids.h"
#include "memory/pages/control_groups.h"

namespace ferry::armci {
namespace {

// All sizes are those of one rank's part.
constexpr std::size_t kBlockUnit = 4 * KiB, kLargestBlock = 32 * MiB;
constexpr std::size_t kSlabUnit = 2 * MiB, kLargestSlab = 2 * kLargestBlock;  // The unit is a huge page.
constexpr std::size_t kMostEmptyBytes = kLargestSlab;
// One small array can keep a whole slab from being freed, so it is their total that must be bounded.
constexpr std::size_t kMostBytes = 256 * MiB, kShareOfMemory = 16;
// That bound gives way before ferry runs out of segments.
constexpr std::size_t kMostWholeSegments = 1024;

std::uint64_t budget = 0;

// Of one rank, in all its groups together.
struct Usage {
  std::uint64_t slab_bytes = 0, whole_segments = 0;
} own_usage;

}  // namespace

// Those of one set of ranks. A group may never meet again, so it keeps no empty slab, and its first is no larger than
// its first array.
class Slabs {
 public:
  explicit Slabs(std::vector<int> members) : members_(std::move(members)) {}

  static std::shared_ptr<Slabs> of(const ARMCI_Group& group);

  Block take(const ARMCI_Group& group, std::size_t bytes, std::size_t largest) {
    if (largest <= kLargestBlock) {
      largest = round_up(std::max<std::size_t>(largest, 1), kBlockUnit);
      for (Slab& slab : slabs_)
        if (const auto offset = slab.free.take(largest, kBlockUnit))
          return ++slab.blocks, Block{slab.segment, *offset, largest};
      if (add_slab(group, largest)) return take(group, bytes, largest);
    }
    ++whole_segments_, ++own_usage.whole_segments;
    return {allocate_segment(bytes, group)};
  }

  void give_back(const ARMCI_Group& group, const Block& block);

  // The newest go first. Returns whether any has gone.
  bool keep_empty_at_most(const ARMCI_Group& group, std::size_t bytes) {
    const std::size_t before = slabs_.size();
    for (std::size_t i = before; i-- > 0;) {
      if (slabs_[i].blocks > 0 || total_bytes(true) <= bytes) continue;
      free_segment(slabs_[i].segment, group);
      own_usage.slab_bytes -= slabs_[i].bytes;
      slabs_.erase(slabs_.begin() + i);
    }
    return slabs_.size() < before;
  }

 private:
  struct Slab {
    ferry_segment segment;
    std::size_t bytes;
    RangeSet free;
    std::size_t blocks = 0;
  };

  std::size_t total_bytes(bool only_empty) const {
    std::size_t bytes = 0;
    for (const Slab& slab : slabs_)
      if (!only_empty || slab.blocks == 0) bytes += slab.bytes;
    return bytes;
  }

  // The slabs double with each new one, so that a program soon stops needing any more.
  bool add_slab(const ARMCI_Group& group, std::size_t block_bytes) {
    const std::size_t held = total_bytes(false);
    const std::size_t wanted =
        members_.empty() ? round_up(std::max(2 * block_bytes, held), kSlabUnit) : std::max(block_bytes, held);
    Usage most = own_usage;
    combine(group, &most, 2, MPI_UINT64_T, MPI_MAX);
    const std::size_t left = (budget - std::min(budget, most.slab_bytes)) / kSlabUnit * kSlabUnit;
    const std::size_t room = most.whole_segments >= kMostWholeSegments ? SIZE_MAX : left;
    const std::size_t bytes = std::min({wanted, kLargestSlab, room});
    if (bytes < block_bytes) return false;
    const std::optional<ferry_segment> segment = try_segment(bytes, group);
    if (!segment) return false;
    slabs_.push_back({*segment, bytes, RangeSet(0, bytes)});
    own_usage.slab_bytes += bytes;
    return true;
  }

  std::vector<int> members_;  // Sorted. The world has none.
  std::vector<Slab> slabs_;  // The oldest first. Blocks come from the first that has room, so the newest empty soonest.
  std::size_t whole_segments_ = 0;
};

namespace {

std::map<std::vector<int>, std::shared_ptr<Slabs>> by_members;  // Those that hold anything.

}  // namespace

std::shared_ptr<Slabs> Slabs::of(const ARMCI_Group& group) {
  std::vector<int> members(group.members, group.members + (group.size < job.world.size ? group.size : 0));
  std::ranges::sort(members);
  std::shared_ptr<Slabs>& slabs = by_members[members];
  if (!slabs) slabs = std::make_shared<Slabs>(members);
  return slabs;
}

void Slabs::give_back(const ARMCI_Group& group, const Block& block) {
  if (block.bytes == 0) {
    free_segment(block.segment, group);
    --whole_segments_, --own_usage.whole_segments;
  } else {
    Slab& slab = *std::ranges::find(slabs_, block.segment.id, [](const Slab& slab) { return slab.segment.id; });
    slab.free.give(block.offset, block.bytes);
    --slab.blocks;
    keep_empty_at_most(group, members_.empty() ? kMostEmptyBytes : 0);
  }
  if (slabs_.empty() && whole_segments_ == 0) by_members.erase(members_);
}

void open_slabs() {
  std::uint64_t memory = sysconf(_SC_PHYS_PAGES) * sysconf(_SC_PAGESIZE), neighbours = 0;
  ControlGroups("memory").for_each([&](const ControlGroup& group) { memory = std::min(memory, group.most_memory()); });
  if (raw(job.settings.memory) != 0) memory = std::min(memory, raw(job.settings.memory));
  for (int rank = 0; rank < job.world.size; ++rank) neighbours += ferry_node_of(rank) == ferry_node_of(job.world.rank);
  budget = std::min<std::uint64_t>(kMostBytes, memory / neighbours / kShareOfMemory);
  combine(job.world, &budget, 1, MPI_UINT64_T, MPI_MIN);
}

void close_slabs() {
  by_members.clear();
  own_usage = {};
  budget = 0;
}

Block take_block(const ARMCI_Group& group, std::size_t bytes, std::size_t largest) {
  const std::shared_ptr<Slabs> slabs = Slabs::of(group);
  Block block = slabs->take(group, bytes, largest);
  block.slabs = slabs;
  return block;
}

void give_back_block(const ARMCI_Group& group, const Block& block) { block.slabs->give_back(group, block); }

bool free_empty_slabs() { return Slabs::of(job.world)->keep_empty_at_most(job.world, 0); }

}  // namespace ferry::armci
