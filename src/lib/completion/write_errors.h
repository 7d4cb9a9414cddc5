// A write's call returns before the write is done. What it meets later waits here for the first flush that covers it.
#pragma once

#include <optional>
#include <set>

#include "lib/node/attachment.h"

namespace ferry {

class WriteErrors {
 public:
  // The write has happened, so a failure here could be reported by no true status.
  void add(ShardId shard, Status status) noexcept {
    if (status == FERRY_OK) return;
    is_empty_ = false;
    if (status == FERRY_ERR_INEXACT) ++inexact_sums_;
    try {
      met_.insert({shard, status});
    } catch (const std::bad_alloc&) {
      overflow_ = {std::min(overflow_.first, owner_of(shard)), std::max(overflow_.last, owner_of(shard)),
                   std::max(overflow_.worst, status)};
    }
  }

  // Gives the worst for one target, or for all, and forgets them. An inexact sum stays until it is the worst.
  Status take(std::optional<Rank> target, const Attachment& attachment) {
    const auto is_covered = [target](ShardId shard) { return !target || owner_of(shard) == *target; };
    Status worst = take_overflow(target);
    for (const auto& entry : met_)
      if (is_covered(entry.first) && entry.second > worst)
        worst = explain_if_possible(entry.second, [&] { return "a write to " + attachment.describe(entry.first); });
    std::erase_if(met_, [&](const auto& entry) {
      return is_covered(entry.first) && (entry.second != FERRY_ERR_INEXACT || worst == FERRY_ERR_INEXACT);
    });
    is_empty_.store(met_.empty() && overflow_.worst == FERRY_OK, std::memory_order_release);
    return worst;
  }

  // Only these two need no lock.
  bool is_empty() const { return is_empty_; }
  std::uint64_t inexact_sums() const { return inexact_sums_; }  // So far.

 private:
  // What there was no memory to note. It counts for every target from `first` to `last`, until a flush covers them all.
  struct Overflow {
    Rank first{UINT32_MAX}, last{0};
    Status worst = FERRY_OK;
  };

  Status take_overflow(std::optional<Rank> target) {
    if (target && (*target < overflow_.first || *target > overflow_.last)) return FERRY_OK;
    const Status worst = overflow_.worst;
    if (!target || overflow_.first == overflow_.last) overflow_ = {};
    return worst;
  }

  std::set<std::pair<ShardId, Status>> met_;
  Overflow overflow_;
  std::atomic<bool> is_empty_ = true;
  std::atomic<std::uint64_t> inexact_sums_ = 0;
};

}  // namespace ferry
