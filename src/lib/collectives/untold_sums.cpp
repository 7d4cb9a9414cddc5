#include "lib/collectives/untold_sums.h"

namespace ferry {
namespace {

// Partial sums, whose segment is backed only in part, are counted with the segment that they are for.
bool takes_exact_sums(const SegmentTable& segments, bool unmirrored) {
  return segments.any_of([&](const Segment& segment) {
    if (segment.sums != FERRY_SUMS_EXACT || segment.in_pool || segment.sealing != 0) return false;
    if (segment.backed != kMaxSegmentBytes) return false;
    return segment.unmirrored == unmirrored || (!unmirrored && segment.partial_sums != nullptr);
  });
}

// A shard that is lost has no sums to warn of.
bool has_left_range(ShardId shard, const Receipt& question, Rma& rma) {
  struct Answer final : GetHandler {
    void on_data(const Op&, Bytes data, const Piece&) override { inexact = load<TaskTally>(data.data()).inexact; }
    bool inexact = false;
  } answer;
  const Action get{.bytes = sizeof(TaskTally), .verb = Verb::get, .flags = Action::receipts, .receipt = question};
  RequestId request;
  if (rma.routes.via_agent.send_get(shard, get, answer, request) != FERRY_OK) return false;
  return rma.requests.wait(request, Timeout::never()) == FERRY_OK && answer.inexact;
}

}  // namespace

// Each rank begins with its own shard, so that they do not all ask the same one at once.
bool have_failed_ranks_left_range(std::uint32_t failures, std::uint64_t era, const Attachment& attachment, Rma& rma) {
  Receipt question{.task = era, .inexact = true};
  for (std::uint32_t rank = 0; rank < attachment.ranks(); ++rank)
    if (attachment.has_failed_since(Rank{rank}, failures)) question.check |= writer_bit(Rank{rank});
  for (const bool unmirrored : {false, true}) {
    if (!takes_exact_sums(rma.segments, unmirrored)) continue;
    for (std::uint32_t i = 0; i < attachment.ranks(); ++i) {
      const Rank owner{(raw(attachment.rank()) + i) % attachment.ranks()};
      if (has_left_range(shard_of(owner, unmirrored), question, rma)) return true;
    }
  }
  return false;
}

}  // namespace ferry
