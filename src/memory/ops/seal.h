// What tells whether a copy of a shard holds a segment's sealed bytes, without asking any other node.
//
// Every write before a seal was confirmed in a view that its origin had seen. So a copy that has all durable writes as
// of the newest view of any sealing node has them all. That leaves the unfenced writes of nodes that had failed, which
// nobody waited for. They end where the primary cut those nodes off, which it marks in the log.
//
// A copy that covers a seal may since have been deposed, or have taken writes after an unsealing. Neither matters to a
// reader that finds, after it has the bytes, that its node is still in the job: no unsealing can have ended without it.
#pragma once

#include <cstdint>

#include "base/debug/plant.h"

namespace ferry {

// For a segment, how far the job had come when it was sealed. For a copy, the latest seal that it is good for.
struct alignas(8) Seal {
  std::uint32_t view = 0;      // A View::version. 0 if there is no seal, or the copy is good for none.
  std::uint32_t failures = 0;  // As View::failures.

  explicit operator bool() const { return view != 0; }
  bool covers(const Seal& wanted) const {
    return view != 0 && (view >= wanted.view || planted(Bug::sealed_get_from_old_view)) &&
           (failures >= wanted.failures || planted(Bug::sealed_get_before_cut_off));
  }
  bool operator==(const Seal&) const = default;
};

}  // namespace ferry
