#include "core/conductor/room.h"

namespace ferry {

// A copy that failed although there seemed to be room may well fail again, and each attempt holds up its shard.
void RoomOffers::on_own_decline(Instant now) {
  offered_ = 0;
  measure_at_ = too_large() == 0 ? now + 2 * lease() : now;
}

void RoomOffers::poll(Instant now) {
  if (now < measure_at_) return;
  const bool has_declined = too_large() != kNeverDeclined;
  measure_at_ = now + lease() / (has_declined ? 8 : 2);
  const Room room = heap_.room();
  memory_.header().spare.set(room.spare);
  if (room.least() < std::max(too_large(), offered_)) return;
  offered_ = room.least() + 1;
  outbox_.propose({.kind = EventKind::offer, .too_large = offered_});
}

}  // namespace ferry
