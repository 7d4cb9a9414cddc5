#include "lib/collectives/allocation.h"

#include <cstdio>
#include <thread>

#include "memory/node/heap.h"
#include "memory/node/surplus.h"
#include "memory/pages/pages.h"
#include "memory/pages/process_limits.h"

namespace ferry {
namespace {

constexpr std::uint64_t kSmallPart = 2 * MiB;
// The flags of the rounds: the Ulimits that cramp any node, so that every rank can name them, and this one.
constexpr std::uint64_t kNeedsAdmission = 1 << 8;

std::string in_mib(std::uint64_t bytes) { return std::to_string(round_up(bytes, MiB) / MiB) + " MiB"; }

}  // namespace

// Small parts are simply taken, and one round settles it. If any part is large, every machine
// first adds up what it would have to hold, so that a segment that cannot fit is refused before it fills the memory.
Status Allocation::create(SegmentId id, Segment& segment, std::uint64_t bytes) {
  const NodeMemory& memory = attachment_.memory();
  const ShardId shard = segment.shard(attachment_.rank());
  if (bytes > kMaxSegmentBytes) {
    rounds_.refuse(
        explain_if_possible(FERRY_ERR_NO_MEMORY, [&] { return "no machine has " + std::to_string(bytes) + " bytes"; }));
    bytes = 0;
  }
  rounds_.prepare([&] { segment.sizes.own.reserve(rounds_.most_steps()); });
  const std::uint64_t backed = std::min(segment.backed, bytes);
  const bool small = backed <= kSmallPart && 4 * memory.shape().local_ranks * bytes <= memory.header().allowance.get();
  if (small) rounds_.refuse(reserve(id, segment, shard, bytes, backed));
  rounds_.flags = memory.shape().cramped_by | (small ? 0 : kNeedsAdmission);
  Status status = rounds_.gather_sizes(id, bytes, segment.sizes);

  if (status == FERRY_OK && (rounds_.flags & kNeedsAdmission) != 0) {
    rounds_.prepare([&] { rounds_.refuse(admit(segment)); });
    status = rounds_.release_sizes(id);
    if (status == FERRY_OK && !small) rounds_.refuse(reserve(id, segment, shard, bytes, backed));
    // Gathered again, since a rank that has failed meanwhile may have only some of its part.
    if (status == FERRY_OK) status = rounds_.gather_sizes(id, bytes, segment.sizes);
  }
  if (status == FERRY_OK) segment.sizes.trim();
  if (status == FERRY_OK || status == FERRY_ERR_EXPELLED) return status;
  if (status == FERRY_ERR_ARGUMENT) {  // The others may be in another call, so no further round is possible.
    memory.give_back(id);
    drop_part(attachment_, rma_, id, segment, attachment_.rank());
    drop_parts_of_failed(id, segment);
  } else if (destroy(id, segment) == FERRY_ERR_EXPELLED) {
    return FERRY_ERR_EXPELLED;
  }
  if (const std::uint32_t limits = rounds_.flags & ~kNeedsAdmission; limits != 0 && status == FERRY_ERR_NO_MEMORY) {
    char more[80];
    std::snprintf(more, sizeof more, "a node's memory is bounded by %s", names_of_limits(limits));
    return elaborate(status, more);
  }
  return status;
}

Status Allocation::admit(const Segment& segment) const {
  const NodeMemory& memory = attachment_.memory();
  std::uint64_t on_node = 0, on_machine = 0;
  for (std::uint32_t rank = 0; rank < attachment_.ranks(); ++rank) {
    const std::uint64_t bytes = round_up(segment.sizes.of(Rank{rank}), kPageBytes);
    for (const NodeId holder : attachment_.holders_of(segment.shard(Rank{rank}))) {
      if (holder == memory.shape().node) on_node += bytes;
      if (holder != kNoNode && memory.entry(holder).same_machine) on_machine += bytes;
    }
  }
  const bool may_overdraw = segment.has_tallies() && rounds_.failures() > 0;
  const std::uint64_t overdraft = may_overdraw ? memory.shape().local_ranks * Heap::kOverdraftPerRank : 0;
  if (const std::uint64_t allowance = memory.header().allowance.get(); on_node > allowance + overdraft)
    return explain(FERRY_ERR_NO_MEMORY, "this node needs " + in_mib(on_node) +
                                            " for it, mirrors included, and may take only " + in_mib(allowance) +
                                            " more");
  // What was freed just now may still be on its way back to the kernel, and so may the surplus of this machine's nodes.
  std::optional<std::uint64_t> before;
  for (std::uint64_t spare; on_machine > (spare = spare_beside_queues(memory)); before = spare) {
    if (before && spare < *before + 8 * MiB)
      return explain(FERRY_ERR_NO_MEMORY, "this machine needs " + in_mib(on_machine) +
                                              " for it, mirrors included, and can spare " + in_mib(spare));
    recall_surplus(memory);
    attachment_.ring(0);
    if (on_machine <= spare_with_surplus(memory)) break;
    std::this_thread::sleep_for(200ms);
  }
  return FERRY_OK;
}

// A few steps at a time, so that the lanes get on with other work in between. A step is one share for each of the cores
// that fall to a lane: it takes no longer than one share, and all lanes together keep all cores busy.
Status Allocation::reserve(SegmentId id, const Segment& segment, ShardId shard, std::uint64_t bytes,
                           std::uint64_t backed) {
  if (bytes == 0) return FERRY_OK;
  Action define{.segment = id, .offset = bytes, .verb = Verb::define};
  if (segment.has_tallies()) define.flags = Action::receipts, segment.tallies.put_in(define.receipt);
  if (segment.has_quantum() && attachment_.settings().pack != Switch::off) {
    define.flags = Action::exact;
    define.quantum_exponent = segment.quantum_exponent;
  }
  const NodeHeader& node = attachment_.memory().header();
  const std::uint64_t shares = (node.cores + node.lanes - 1) / node.lanes;
  const std::uint64_t step_bytes = std::clamp(shares * kReserveShare, kReserveShare, kMaxReserve);
  std::uint64_t at = 0;
  do {
    const RequestId request = rma_.requests.open_spare();
    if (at == 0) rma_.routes.via_agent.send_control(shard, define, request);
    for (int step = 0; step < 2 && at < backed; ++step, at += step_bytes) {
      const std::uint32_t part = std::min(backed - at, step_bytes);
      rma_.routes.via_agent.send_control(shard, {.segment = id, .offset = at, .bytes = part, .verb = Verb::reserve},
                                         request);
    }
    const Status status = rma_.requests.wait(request, Timeout::never());
    if (status == FERRY_ERR_LOST || status == FERRY_ERR_EXPELLED) break;  // Whoever uses the part will hear of it.
    if (!is_done(status))
      return explain_if_possible(FERRY_ERR_NO_MEMORY, [&] {
        return "no room for " + in_mib(bytes) + " on this rank's node or on its mirror's";
      });
  } while (at < backed);
  return FERRY_OK;
}

// Each rank drops its own part, and the first survivor those of the failed. Every rank that a round does not report as
// failed has waited for its drops, so one that reports no new failure shows that all parts are gone. Drops that time
// out are left to the next fence, which unlike this call can say so.
Status Allocation::destroy(SegmentId id, const Segment& segment) {
  if (const Status status = rounds_.release_sizes(id)) return status;
  if (!rma_.segments.shares_slot(id)) attachment_.memory().give_back(id);  // Mappings go slot by slot.
  drop_part(attachment_, rma_, id, segment, attachment_.rank());
  std::uint32_t failures;
  do {
    failures = rounds_.failures();
    if (rounds_.first_survivor_of(segment.team) == attachment_.rank()) drop_parts_of_failed(id, segment);
    if (rma_.flusher.settle() == FERRY_ERR_EXPELLED) return FERRY_ERR_EXPELLED;
    if (const Status status = rounds_.run()) return status;
  } while (failures != rounds_.failures());
  return FERRY_OK;
}

void Allocation::drop_parts_of_failed(SegmentId id, const Segment& segment) {
  for (const RankRun& run : segment.team.runs)
    for (std::uint32_t rank = run.first; rank < run.first + run.count; ++rank)
      if (rounds_.went_without(Rank{rank})) drop_part(attachment_, rma_, id, segment, Rank{rank});
}

void drop_part(const Attachment& attachment, Rma& rma, SegmentId id, const Segment& segment, Rank rank) {
  for (const ShardKind kind : kShardKinds)
    if (const ShardId shard = shard_of(rank, kind); segment.is_in(kind) && attachment.memory().has(shard))
      rma.routes.via_agent.send_control(shard, {.segment = id, .verb = Verb::drop}, {});
}

}  // namespace ferry
