#include "lib/rma/plain_writes.h"

#include <thread>

#include "lib/node/timeout.h"

namespace ferry {

PlainWrites::Call* PlainWrites::take_any() {
  for (std::size_t index = 0; index < calls_.size(); ++index) {
    for (std::size_t last = last_ever_used_; last < index;) last_ever_used_.compare_exchange_weak(last, index);
    if (take(index)) return &calls_[last_used_ = index];
  }
  return nullptr;
}

bool PlainWrites::is_any_under_way() const {
  return std::ranges::any_of(std::span(calls_).first(last_ever_used_ + 1),
                             [](const Call& call) { return call.steps_ % Call::kStages != Call::unused; });
}

// A range that is torn has been written by a later call, so the one that matters has left.
Status PlainWrites::await(const Attachment& attachment, const PartRange& range) const {
  Timeout timeout = Timeout::usual(attachment);
  for (const Call& call : std::span(calls_).first(last_ever_used_ + 1)) {
    const std::uint64_t first = call.steps_;
    if (first % Call::kStages == Call::unused) continue;
    const std::uint64_t described = first - first % Call::kStages + Call::described;
    const auto is_in_the_way = [&] {
      const std::uint64_t steps = call.steps_;
      const ShardId named = call.shard_, shard = named == kEveryShard ? range.shard : named;
      return steps < described ||
             (steps == described && range.overlaps({shard, call.segment_, call.begin_, call.end_}));
    };
    for (Duration nap = 5us; is_in_the_way(); nap = std::min<Duration>(2 * nap, 1ms)) {
      if (const Status status = timeout.check(attachment, range.shard))
        return refuse_if_timed_out(status, attachment, range.shard);
      std::this_thread::sleep_for(nap);
    }
  }
  return FERRY_OK;
}

}  // namespace ferry
