// The writes of a node that has failed may still be on their way, and a shard applies them until it has heard of that.
// It has by the time that it answers a node which knows.
#pragma once

#include "lib/rma/rma.h"

namespace ferry {

// Every shard can give a tally, whichever segments it has, unless it is lost. Neither of these needs the heap, and both
// wait until the rank leaves the job.
inline std::optional<TaskTally> ask_for_tally(ShardId shard, const Receipt& question, Rma& rma) {
  struct Answer final : GetHandler {
    void on_data(const Op& /*op*/, Bytes data, const Piece& /*wanted*/) override {
      tally = load<TaskTally>(data.data());
    }
    std::optional<TaskTally> tally;
  } answer;
  const Action get{.bytes = sizeof(TaskTally), .verb = Verb::get, .flags = Action::receipts, .receipt = question};
  RequestId request{};
  if (rma.routes.via_agent.send_get(shard, get, answer, request) != FERRY_OK) return std::nullopt;
  return rma.requests.wait(request, Timeout::never()) == FERRY_OK ? answer.tally : std::nullopt;
}

// Each rank begins with its own shard, so that they do not all ask the same one at once.
inline void shut_out_late_writes(const Attachment& attachment, Rma& rma) {
  for (std::uint32_t i = 0; i < attachment.ranks(); ++i)
    for (const ShardKind kind : kShardKinds) {
      const ShardId shard = shard_of(Rank{(raw(attachment.rank()) + i) % attachment.ranks()}, kind);
      if (attachment.memory().has(shard)) ask_for_tally(shard, {}, rma);
    }
}

// Afterwards no late write lands in one mirrored shard of a rank once the other has answered this node. Both are in one
// lane of a node that serves both. So the general one, whose repair may take long, is asked only if they are apart.
inline void shut_out_late_writes_beside_sums(const Attachment& attachment, Rma& rma) {
  for (std::uint32_t i = 0; i < attachment.ranks(); ++i) {
    const Rank owner{(raw(attachment.rank()) + i) % attachment.ranks()};
    const ShardId sums = shard_of(owner, ShardKind::sums), general = shard_of(owner);
    if (!attachment.memory().has(sums)) continue;
    ask_for_tally(sums, {}, rma);
    if (attachment.holders_of(sums)[0] != attachment.holders_of(general)[0]) ask_for_tally(general, {}, rma);
  }
}

}  // namespace ferry
