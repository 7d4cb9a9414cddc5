// Takes back the stores of a rank that died in a write access. No log describes them, so the mirror still has those
// bytes as they should be, and the primary gets them from there, one piece at a time.
#pragma once

#include "core/lane/lane_context.h"
#include "core/replication/replica.h"

namespace ferry {

// The mirror is whole and has applied the whole log, and nothing is written to either copy until no doubt is left.
class Refetch {
 public:
  Refetch(LaneContext& context, ShardId shard, const Placement& placement, Replica& replica)
      : context_(context), shard_(shard), placement_(placement), replica_(replica) {}

  // Returns when to call it again.
  Instant advance() {
    std::erase_if(replica_.doubts(), [this](const ByteRange& range) {
      return range.begin >= range.end || replica_.find(range.segment, range.end) == nullptr;
    });
    if (!replica_.is_damaged() || context_.outbox.now() < ask_at_) return ask_at_;
    if (landing_.empty()) asked_in_ = context_.round;
    landing_.resize(next(Verb::get).bytes);
    context_.send(placement_.mirror,
                  wire::Get{.shard = shard_, .epoch = placement_.epoch, .tag = pieces_, .action = next(Verb::get)});
    return ask_at_ = context_.outbox.now() + context_.view->rules().lease / 4;
  }
  // As in Stream.
  MutableBytes landing(const wire::Data& data, std::size_t bytes) {
    const bool wanted = data.epoch == placement_.epoch && data.tag == pieces_ && bytes == landing_.size();
    return wanted ? MutableBytes(landing_) : MutableBytes();
  }
  void on_data(const wire::Data& data, Bytes bytes) {
    if (landing(data, bytes.size()).empty()) return;
    replica_.execute(next(Verb::put), bytes);
    replica_.doubts().front().begin += bytes.size();
    ++pieces_;
    landing_ = std::vector<std::byte>();
    ask_at_ = {};
  }

  // As in ReplicationLog.
  NodeId awaited_node() const { return landing_.empty() ? kNoNode : placement_.mirror; }
  void add_unanswered(std::uint64_t before, Unanswered& unanswered) const {
    if (asked_in_ < before) unanswered.add(asked_in_, landing_.size());
  }

 private:
  Action next(Verb verb) const {
    const auto [segment, begin, end] = replica_.doubts().front();
    const std::uint32_t bytes = std::min<std::uint64_t>(end - begin, kMaxPayload);
    return {.segment = segment, .offset = begin, .bytes = bytes, .verb = verb};
  }

  LaneContext& context_;
  const ShardId shard_;
  const Placement& placement_;
  Replica& replica_;
  std::uint64_t pieces_ = 0;        // That have arrived, so that a repeated reply matches nothing.
  std::vector<std::byte> landing_;  // Empty unless a piece is awaited.
  std::uint64_t asked_in_ = 0;      // LaneContext::round.
  Instant ask_at_;
};

}  // namespace ferry
