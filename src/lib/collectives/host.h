// Which rank's part holds what the whole job keeps in one place: a pool's counter, or an entry point's record.
#pragma once

#include "lib/collectives/rounds.h"
#include "memory/node/quick_holders.h"

namespace ferry {

// The lowest bid wins: that of the first rank whose mirrored memory is not lost, if there is one.
inline std::uint64_t bid_to_host(const Attachment& attachment) {
  return raw(attachment.rank()) + (attachment.lost_shard_of(attachment.rank()) ? kMaxRanks : 0);
}
// For a pool's counter, a later rank wins if its holders are far quicker.
inline std::uint64_t bid_to_host_counter(const Attachment& attachment) {
  constexpr std::uint64_t kAboveAnySlowness = 64;
  const Rank me = attachment.rank();
  return raw(me) + kMaxRanks * (attachment.lost_shard_of(me)
                                    ? kAboveAnySlowness
                                    : slowness_of_counter(attachment.memory(), me, attachment.settings().lease));
}
inline Rank bidder_of(std::uint64_t bid) { return static_cast<Rank>(bid % kMaxRanks); }

// One round.
inline Status choose_host(const Attachment& attachment, Rounds& rounds, Rank& host) {
  std::uint64_t bid = bid_to_host(attachment);
  const Status status = rounds.run(Combine::min, std::as_writable_bytes(std::span(&bid, 1)));
  host = bidder_of(bid);
  return status;
}

}  // namespace ferry
