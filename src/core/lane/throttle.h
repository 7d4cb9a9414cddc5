// How much a stream may have on its way to a primary that has been refusing it.
//
// A refusal leaves half of what the primary has taken, and each answer gives back an eighth of its own weight. So what
// is sent in vain is paid for by what has been answered, however many nodes compete and however slow their links are.
#pragma once

#include <cstddef>
#include <cstdint>

#include "base/debug/check.h"

namespace ferry {

class Throttle {
 public:
  bool is_empty() const { return under_way_ == 0; }
  bool has_room() const { return is_empty() || under_way_ < limit_; }

  void on_sent(std::size_t weight) { under_way_ += weight; }
  void on_answered(std::size_t weight) { take_off(weight), limit_ += weight / 8; }
  void on_refused(std::size_t weight) { take_off(weight), limit_ = under_way_ / 2; }

 private:
  void take_off(std::size_t weight) {
    FERRY_CHECK(weight <= under_way_);
    under_way_ -= weight;
  }

  std::uint64_t under_way_ = 0, limit_ = INT64_MAX;
};

}  // namespace ferry
