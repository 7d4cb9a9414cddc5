#include "core/conductor/room.h"

namespace ferry {

// A copy that failed although there seemed to be room may well fail again, and each attempt holds up its shard. So
// the pauses grow for as long as that goes on, until they leave the shard time to go on alone, whoever else is tried.
void RoomOffers::on_own_decline(bool despite_room, Instant now) {
  offered_ = 0;
  measure_at_ = now;
  if (!despite_room || now < offer_from_) return;
  const Duration longest = 2 * view_.rules().expel;
  pause_ =
      now < offer_from_ + longest ? std::clamp(2 * pause_, 2 * lease(), std::max(longest, 2 * lease())) : 2 * lease();
  offer_from_ = now + pause_;
}

void RoomOffers::poll(Instant now) {
  if (now < measure_at_) return;
  const bool has_declined = too_large() != kNeverDeclined;
  measure_at_ = now + lease() / (has_declined ? 8 : 2);
  const Room room = heap_.room();
  memory_.header().spare.set(room.spare);
  if (now < offer_from_ || room.least() < std::max(too_large(), offered_)) return;
  offered_ = room.least() + 1;
  outbox_.propose({.kind = EventKind::offer, .too_large = offered_});
}

}  // namespace ferry
