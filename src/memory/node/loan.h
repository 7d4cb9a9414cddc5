// Who owns bytes that were handed to the network without a copy.
//
// The network may read lent bytes at any later time: a paused receiver reads them when it wakes. So they must never
// change until that receiver has said that it has them. If it never says so, they must never change at all. Their page
// is then given up whole: it is cut out of the node's file with its bytes intact, and fresh memory takes its place.
#pragma once

#include <atomic>
#include <utility>

#include "base/debug/plant.h"

namespace ferry {

// The state of one aligned huge page of buffers that may be lent. Nothing smaller can be given up, because the kernel
// zeroes a part of a huge page in place when it cannot split the page, and it cannot split one that is lent.
struct LendablePage {
  // Set while a buffer in the page is still in use. From then on the page's owner hands out none of its buffers.
  // Once none is in use, the owner discards the whole page.
  std::atomic<bool> forfeited;
};

// One sending of one buffer. It must end before the buffer is returned to its owner, and unless it was repaid, its end
// forfeits the page. So forgetting about a loan costs a page, and never a wrong byte.
class Loan {
 public:
  Loan() = default;  // Nothing is lent.
  explicit Loan(LendablePage& page) : page_(&page) {}
  Loan(Loan&& other) noexcept : page_(std::exchange(other.page_, nullptr)) {}
  Loan& operator=(Loan&& other) noexcept {
    forfeit();
    page_ = std::exchange(other.page_, nullptr);
    return *this;
  }
  ~Loan() { forfeit(); }

  // The receiver has acknowledged the bytes, and this sending is the only way in which it can have got them.
  void repay() { page_ = nullptr; }
  // For a buffer that is sent again. An acknowledgement then no longer tells which sending has been read.
  void forfeit() {
    if (page_ != nullptr && !planted(Bug::reuse_lent_buffer)) page_->forfeited = true;
    page_ = nullptr;
  }

 private:
  LendablePage* page_ = nullptr;
};

}  // namespace ferry
