// How much a rank has in flight for each key, such as a shard. Only the keys with something in flight take room.
#pragma once

#include <atomic>
#include <unordered_map>
#include <vector>

#include "base/debug/check.h"

namespace ferry {

class Counts {
 public:
  // An op is counted when nothing may fail any more. So all memory is taken here.
  explicit Counts(std::size_t most_keys) {
    counts_.reserve(most_keys);
    spares_.reserve(most_keys);
    while (spares_.size() < most_keys) spares_.push_back(counts_.extract(counts_.try_emplace(0).first));
  }

  void add(std::uint64_t key, std::size_t amount) {
    auto count = counts_.find(key);
    if (count == counts_.end()) {
      FERRY_CHECK(!spares_.empty());
      spares_.back().key() = key;
      count = counts_.insert(std::move(spares_.back())).position;
      spares_.pop_back();
    }
    count->second += amount;
    total_.store(total() + amount, std::memory_order_release);
  }
  void remove(std::uint64_t key, std::size_t amount) {
    const auto count = counts_.find(key);
    if ((count->second -= amount) == 0) spares_.push_back(counts_.extract(count));
    total_.store(total() - amount, std::memory_order_release);
  }

  std::size_t of(std::uint64_t key) const {
    const auto count = counts_.find(key);
    return count == counts_.end() ? 0 : count->second;
  }
  std::size_t total() const { return total_.load(std::memory_order_acquire); }  // Only this needs no lock.

 private:
  std::unordered_map<std::uint64_t, std::size_t> counts_;
  std::vector<decltype(counts_)::node_type> spares_;  // Entries that count nothing.
  std::atomic<std::size_t> total_ = 0;
};

}  // namespace ferry
