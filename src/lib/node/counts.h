// How much a rank has in flight for each key, such as a shard. Only the keys with something in flight take room.
#pragma once

#include <atomic>
#include <memory_resource>
#include <unordered_map>

namespace ferry {

class Counts {
 public:
  // An op is counted when nothing may fail any more. So all memory is taken here.
  explicit Counts(std::size_t most_keys) {
    for (std::size_t key = 0; key < most_keys; ++key) counts_.try_emplace(key);
    counts_.clear();
  }

  void add(std::uint64_t key, std::size_t amount) {
    counts_[key] += amount;
    total_.store(total() + amount, std::memory_order_release);
  }
  void remove(std::uint64_t key, std::size_t amount) {
    const auto count = counts_.find(key);
    if ((count->second -= amount) == 0) counts_.erase(count);
    total_.store(total() - amount, std::memory_order_release);
  }

  std::size_t of(std::uint64_t key) const {
    const auto count = counts_.find(key);
    return count == counts_.end() ? 0 : count->second;
  }
  std::size_t total() const { return total_.load(std::memory_order_acquire); }  // Only this needs no lock.

 private:
  std::pmr::unsynchronized_pool_resource entries_;
  std::pmr::unordered_map<std::uint64_t, std::size_t> counts_{&entries_};
  std::atomic<std::size_t> total_ = 0;
};

}  // namespace ferry
