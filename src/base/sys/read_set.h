// Sleeping until one of a few descriptors is readable.
#pragma once

#include <sys/select.h>

#include <algorithm>
#include <limits>
#include <vector>

#include "base/time/clock.h"

namespace ferry {

// Unlike an epoll, it costs those who write to the descriptors nothing while nobody sleeps. Unlike ppoll, it works
// whatever the limit on open files has been lowered to.
class ReadSet {
 public:
  explicit ReadSet(int highest_fd) : words_(highest_fd / kBits + 1) {}

  void clear() { std::ranges::fill(words_, 0); }
  void add(int fd) { words_.at(fd / kBits) |= bit_of(fd); }
  bool has(int fd) const { return (words_.at(fd / kBits) & bit_of(fd)) != 0; }

  // Leaves only those that are readable. It may return early, for no reason.
  void wait(Duration limit) {
    const timespec timeout{limit / 1s, (limit % 1s).count()};
    auto* set = reinterpret_cast<fd_set*>(words_.data());  // The kernel takes one of any size.
    if (pselect(static_cast<int>(words_.size()) * kBits, set, nullptr, nullptr, &timeout, nullptr) < 0) clear();
  }

 private:
  using Word = unsigned long;
  static constexpr int kBits = std::numeric_limits<Word>::digits;
  static Word bit_of(int fd) { return Word{1} << fd % kBits; }

  std::vector<Word> words_;
};

}  // namespace ferry
