// The calls in which this rank's threads are writing to bytes that they found under no access. Thread-safe.
//
// An access that began during such a call could miss its write, and put back the old bytes. So a writer enters here and
// then looks for accesses, while an access makes itself known and then looks here. At least one sees the other.
#pragma once

#include <array>

#include "lib/node/attachment.h"
#include "lib/rma/part_range.h"

namespace ferry {

class PlainWrites {
 public:
  class alignas(64) Call {
   public:
    void leave() { advance(); }

   private:
    friend class PlainWrites;
    enum Stage { unused, taken, described, kStages };
    void advance() { steps_.store(steps_.load(std::memory_order_relaxed) + 1, std::memory_order_release); }

    std::atomic<std::uint64_t> steps_ = 0;  // Goes round the stages, and never repeats.
    std::atomic<ShardId> shard_;
    std::atomic<SegmentId> segment_;
    std::atomic<std::uint64_t> begin_, end_;
  };

  static constexpr ShardId kEveryShard{UINT32_MAX};  // For the range of a scatter.

  // Null if there is no room. It takes no lock, and never waits.
  Call* enter(const PartRange& range) {
    Call* call = take(last_used_) ? &calls_[last_used_] : take_any();
    if (call == nullptr) return nullptr;
    call->shard_.store(range.shard, std::memory_order_release);
    call->segment_.store(range.segment, std::memory_order_release);
    call->begin_.store(range.begin, std::memory_order_release);
    call->end_.store(range.end, std::memory_order_release);
    call->advance();
    return call;
  }
  // Waits for the calls on those bytes that have entered so far. Gives FERRY_ERR_UNREACHABLE if one is stuck.
  Status await(const Attachment& attachment, const PartRange& range) const;
  bool is_any_under_way() const;

 private:
  bool take(std::size_t index) {
    std::uint64_t steps = calls_[index].steps_.load(std::memory_order_relaxed);
    return steps % Call::kStages == Call::unused && calls_[index].steps_.compare_exchange_strong(steps, steps + 1);
  }
  Call* take_any();

  std::array<Call, 256> calls_;
  // Each thread keeps to a place of its own, and none is beyond the last. Both outlast a job.
  [[gnu::tls_model("initial-exec")]] static inline constinit thread_local std::size_t last_used_ = 0;
  static inline constinit std::atomic<std::size_t> last_ever_used_ = 0;
};

}  // namespace ferry
