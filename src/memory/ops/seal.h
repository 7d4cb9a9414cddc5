// What tells whether a copy of a shard holds a segment's sealed bytes, without asking any other node.
//
// Every write before a seal was confirmed in a view that its origin had seen. So a copy that has all durable writes as
// of the newest view of any sealing node has them all. That leaves the unfenced writes of nodes that had failed, which
// nobody waited for. They end where the primary cut those nodes off, which it marks in the log.
//
// A copy that covers a seal may since have been deposed, or have taken writes after an unsealing. Neither matters to a
// reader that finds, after it has the bytes, that its node is still in the job: no unsealing can have ended without it.
//
// A firm seal ends only with every rank that could know of it, so its readers need not find that out.
// journal/firm-seals.md has the argument.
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

// Whether a get of sealed bytes counts only once the job has vouched for the reader's node (core/lane/vouchers.h).
// A node's own unmirrored part is lost to all others when they expel that node, so they can never have changed it.
inline bool needs_voucher(bool is_firm, bool is_own_unmirrored_part) { return !is_firm && !is_own_unmirrored_part; }

// Whether sealing a sealed segment takes a new Seal. A firm one must go on telling who may have failed since.
inline bool is_renewed(bool is_firm) { return !is_firm || planted(Bug::firm_seal_is_renewed); }

// Whether a firm seal may end, if the round of the unsealing counts so many failures. A rank that has failed since the
// sealing may only be frozen, and would read on.
inline bool may_end_firm_seal(Seal firm, std::uint32_t failures) {
  return failures == firm.failures || planted(Bug::firm_seal_ends_after_failure);
}

}  // namespace ferry
