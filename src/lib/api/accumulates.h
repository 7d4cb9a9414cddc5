// What accumulates to one rank and to many have in common.
#pragma once

#include "lib/api/client.h"
#include "lib/collectives/untold_sums.h"

namespace ferry {

// As Client::find. Until it has succeeded, the two enumerations may hold any number.
inline Status find_for_accumulate(Client& client, const ferry_address& to, const ferry_type& type,
                                  const ferry_reduction& reduction, Target& target) {
  if (const Status status = require(is_known(type, FERRY_COMPLEX_DOUBLE), "the type is unknown")) return status;
  if (const Status status = require(is_known(reduction, FERRY_MAX), "the reduction is unknown")) return status;
  if (reduction == FERRY_SUM) return client.find(to, FERRY_WRITE, target, true);
  if (type > FERRY_DOUBLE) return explain(FERRY_ERR_ARGUMENT, "complex numbers have no minimum or maximum");
  // A partial sum may hold terms that came before it.
  const Status status = client.find(to, FERRY_WRITE, target = {});
  if (status != FERRY_ERR_STATE || target.segment == nullptr || !target.segment->accumulating) return status;
  return elaborate(status, "they must be sums: a minimum or a maximum may be repeated, and needs no phase or output");
}

inline Action describe_accumulate(const Client& client, const Segment& segment, ferry_type type,
                                  ferry_reduction reduction) {
  const Settings& settings = client.attachment.settings();
  return reduction == FERRY_SUM ? describe_accumulate(segment, type, settings)
                                : describe_extreme(segment, type, reduction, settings);
}

// Only while collectives can see that the write is under way, since it may be rounded long after its era has ended.
inline void name_era(const Client& client, const Accesses::Bypass& /*under_way*/, Action& write) {
  if (write.has(Action::exact))
    write.receipt = {.task = client.history.era, .check = writer_bit(client.attachment.rank())};
}

// Null unless there are some that can take that type.
inline PartialSums* partial_sums_for(const Segment& segment, ferry_type type) {
  PartialSums* sums = segment.partial_sums.get();
  return sums != nullptr && sums->may_hold(type) ? sums : nullptr;
}

}  // namespace ferry
