// A write's call returns before the write is done. What it meets later waits here until a call that covers it has told
// the program. That call may first wait for other ranks, be refused, or never return. So finding takes nothing out, and
// meanwhile the flushes of other threads find the same (journal/bugs/loss_held_by_a_refused_call.md).
#pragma once

#include <map>
#include <optional>
#include <utility>

#include "lib/node/attachment.h"

namespace ferry {

class WriteErrors {
 public:
  // How much one call has found: all that its flushes cover, up to these serial numbers.
  struct Found {
    std::uint64_t errors = 0, warnings = 0, inexact_sums = 0;

    bool has(Status status, std::uint64_t serial) const {
      return serial <= (status == FERRY_ERR_INEXACT ? inexact_sums : is_done(status) ? warnings : errors);
    }
  };

  // The write has happened, so a failure here could be reported by no true status.
  void add(ShardId shard, Status status) noexcept {
    if (status == FERRY_OK) return;
    is_empty_ = false;
    if (status == FERRY_ERR_INEXACT) ++inexact_sums_;
    ++last_serial_;
    try {
      met_[{shard, status}] = last_serial_;
    } catch (const std::bad_alloc&) {
      overflow_ = {std::min(overflow_.first, owner_of(shard)), std::max(overflow_.last, owner_of(shard)),
                   std::max(overflow_.worst, status), last_serial_};
    }
  }

  // For a target's warning that does not count (Write::is_range_checked), unless a block drops its stores.
  void waive_inexact_sum() noexcept { ++waived_sums_; }

  // The worst for one target, or for all, that is new to this call. An inexact sum is found only once it is the worst.
  Status find(std::optional<Rank> target, const Attachment& attachment, Found& found) const {
    const bool has_overflow = !target || (*target >= overflow_.first && *target <= overflow_.last);
    Status worst = has_overflow && !found.has(overflow_.worst, overflow_.serial) ? overflow_.worst : FERRY_OK;
    for (const auto& [what, serial] : met_)
      if (const ShardId shard = what.first;
          covers(target, shard) && what.second > worst && !found.has(what.second, serial))
        worst = explain_if_possible(what.second, [&] { return "a write to " + attachment.describe(shard); });
    found.errors = found.warnings = last_serial_;
    if (worst == FERRY_ERR_INEXACT) found.inexact_sums = last_serial_;
    return worst;
  }
  void forget(std::optional<Rank> target, const Found& found) {
    std::erase_if(met_, [&](const auto& met) {
      return covers(target, met.first.first) && found.has(met.first.second, met.second);
    });
    const bool covers_overflow = !target || (*target == overflow_.first && *target == overflow_.last);
    if (covers_overflow && found.has(overflow_.worst, overflow_.serial)) overflow_ = {};
    is_empty_.store(met_.empty() && overflow_.worst == FERRY_OK, std::memory_order_release);
  }

  // Only these three need no lock.
  bool is_empty() const { return is_empty_; }
  std::uint64_t inexact_sums() const { return inexact_sums_; }  // So far.
  std::uint64_t waived_sums() const { return waived_sums_; }    // Likewise.

 private:
  // What there was no memory to note. It counts for every target from `first` to `last`, until a flush covers them all.
  struct Overflow {
    Rank first{UINT32_MAX}, last{0};
    Status worst = FERRY_OK;
    std::uint64_t serial = 0;
  };

  static bool covers(std::optional<Rank> target, ShardId shard) { return !target || owner_of(shard) == *target; }

  std::map<std::pair<ShardId, Status>, std::uint64_t> met_;  // With the serial number of the last write to meet it.
  Overflow overflow_;
  std::uint64_t last_serial_ = 0;
  std::atomic<bool> is_empty_ = true;
  std::atomic<std::uint64_t> inexact_sums_ = 0, waived_sums_ = 0;
};

}  // namespace ferry
