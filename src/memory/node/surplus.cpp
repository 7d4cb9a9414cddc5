#include "memory/node/surplus.h"

#include "memory/node/cache.h"
#include "memory/pages/pages.h"

namespace ferry {
namespace {

std::uint64_t further_buffers(const NodeMemory& memory) {
  std::uint64_t bytes = 0;
  for (std::uint32_t rank = 0; rank < memory.shape().local_ranks; ++rank)
    if (const LocalRank& local = memory.local_rank(rank); !local.exited) bytes += local.extra_buffers.bytes();
  return bytes;
}

// Buffers cannot always go back: writes that wait for a repair hold theirs until it is over. So the slack stands in for
// them, up to a half.
std::uint64_t spare_without(const NodeMemory& memory, std::uint64_t buffers) {
  return spare_memory(Cache(memory, {}).bytes() + std::min(buffers + further_buffers(memory), slack_of_memory() / 2));
}

std::uint64_t less_queues(const NodeMemory& memory, std::uint64_t spare) {
  std::uint64_t queues = 0;
  for (std::uint32_t node = 0; node < memory.shape().nodes; ++node)
    if (memory.entry(NodeId{node}).same_machine) queues += memory.header().queue_bytes.get();
  return spare - std::min(spare, queues - std::min(queues, slack_of_memory() / 2));
}

}  // namespace

std::uint64_t spare_beside_queues(const NodeMemory& memory) { return less_queues(memory, spare_memory()); }

// All ranks of the machine may ask at once, and each may then take a huge page. As much again stays free.
bool may_borrow(const NodeMemory& memory, std::uint64_t bytes) {
  const NodeHeader& header = memory.header();
  return !header.is_recalled && !header.repair_lacks_room &&
         spare_beside_queues(memory) > bytes + header.promised + header.ranks_on_machine.get() * 2 * kHugePageBytes;
}

std::uint64_t surplus_of(const NodeMemory& memory) { return Cache(memory, {}).bytes() + further_buffers(memory); }

std::uint64_t spare_with_surplus(const NodeMemory& memory) { return less_queues(memory, spare_without(memory, 0)); }

std::uint64_t spare_for_copies(const NodeMemory& memory) {
  return spare_without(memory, memory.header().ranks_on_machine.get() * kLeastStaging);
}

bool make_room(const NodeMemory& memory, std::uint64_t bytes) {
  if (can_spare(bytes)) return true;
  Cache cache(memory, {});
  const std::uint64_t room = spare_memory(cache.bytes());
  if (bytes > room) return false;
  while (cache.bytes() > room - bytes && cache.shrink()) continue;
  return true;
}

bool give_back_some(const NodeMemory& memory) {
  if (!owes_memory(memory)) return false;
  if (Cache(memory, {}).pay_back_some()) return true;
  if (!memory.header().is_recalled) return false;
  for (std::uint32_t rank = 0; rank < memory.shape().local_ranks; ++rank) {
    ExtraBuffers& extra = memory.local_rank(rank).extra_buffers;
    if (extra.change(ExtraBuffers::in_use, ExtraBuffers::recalled) || extra.bytes() == 0) continue;
    if (extra.change(ExtraBuffers::idle, ExtraBuffers::being_discarded)) discard_extra_buffers(memory, rank);
    if (extra.state == ExtraBuffers::idle || extra.state == ExtraBuffers::in_use) return true;
  }
  if (Cache(memory, {}).shrink()) return true;
  memory.header().is_recalled = false;
  return false;
}

void discard_extra_buffers(const NodeMemory& memory, std::uint32_t local_rank) {
  ExtraBuffers& extra = memory.local_rank(local_rank).extra_buffers;
  std::byte* const start = memory.at(memory.staging(local_rank));
  if (extra.lendable.exchange(0) > 0) discard_pages(start, kHugePageBytes);
  if (const std::size_t others = extra.others.exchange(0))
    discard_pages(start + kHugePageBytes + kLeastStaging, others * kMaxPayload);
  extra.state = ExtraBuffers::idle;
}

}  // namespace ferry
