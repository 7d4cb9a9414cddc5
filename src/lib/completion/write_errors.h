// A write's call returns before the write is done. What it meets later waits here for the first flush that covers it.
#pragma once

#include <optional>
#include <set>
#include <utility>

#include "lib/node/attachment.h"

namespace ferry {

class WriteErrors {
  using Met = std::set<std::pair<ShardId, Status>>;
  // What there was no memory to note. It counts for every target from `first` to `last`, until a flush covers them all.
  struct Overflow {
    Rank first{UINT32_MAX}, last{0};
    Status worst = FERRY_OK;

    void add(Overflow more) {
      *this = {std::min(first, more.first), std::max(last, more.last), std::max(worst, more.worst)};
    }
  };

 public:
  // What flushes have taken out, for a call that may yet be refused, and so have no status to report it with.
  struct Taken {
    Met met;
    Overflow overflow;
  };

  // The write has happened, so a failure here could be reported by no true status.
  void add(ShardId shard, Status status) noexcept {
    if (status == FERRY_OK) return;
    is_empty_ = false;
    if (status == FERRY_ERR_INEXACT) ++inexact_sums_;
    try {
      met_.insert({shard, status});
    } catch (const std::bad_alloc&) {
      overflow_.add({owner_of(shard), owner_of(shard), status});
    }
  }

  // For a target's warning that does not count (Write::is_range_checked), unless a block drops its stores.
  void waive_inexact_sum() noexcept { ++waived_sums_; }

  // Gives the worst for one target, or for all, and takes them out. An inexact sum stays until it is the worst.
  Status take(std::optional<Rank> target, const Attachment& attachment, Taken& taken) {
    const auto is_covered = [target](ShardId shard) { return !target || owner_of(shard) == *target; };
    Status worst = take_overflow(target, taken);
    for (const auto& entry : met_)
      if (is_covered(entry.first) && entry.second > worst)
        worst = explain_if_possible(entry.second, [&] { return "a write to " + attachment.describe(entry.first); });
    for (auto next = met_.begin(); next != met_.end();) {
      const auto entry = next++;
      if (is_covered(entry->first) && (entry->second != FERRY_ERR_INEXACT || worst == FERRY_ERR_INEXACT))
        taken.met.insert(met_.extract(entry));
    }
    publish();
    return worst;
  }
  void put_back(Taken& taken) {
    met_.merge(taken.met);
    overflow_.add(taken.overflow);
    taken = {};
    publish();
  }

  // Only these three need no lock.
  bool is_empty() const { return is_empty_; }
  std::uint64_t inexact_sums() const { return inexact_sums_; }  // So far.
  std::uint64_t waived_sums() const { return waived_sums_; }    // Likewise.

 private:
  void publish() { is_empty_.store(met_.empty() && overflow_.worst == FERRY_OK, std::memory_order_release); }
  Status take_overflow(std::optional<Rank> target, Taken& taken) {
    if (target && (*target < overflow_.first || *target > overflow_.last)) return FERRY_OK;
    const Status worst = overflow_.worst;
    if (!target || overflow_.first == overflow_.last) taken.overflow.add(std::exchange(overflow_, {}));
    return worst;
  }

  Met met_;
  Overflow overflow_;
  std::atomic<bool> is_empty_ = true;
  std::atomic<std::uint64_t> inexact_sums_ = 0, waived_sums_ = 0;
};

}  // namespace ferry
