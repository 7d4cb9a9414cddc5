#include "core/conductor/room.h"

#include "memory/node/surplus.h"

namespace ferry {
namespace {

constexpr int kLeasesToSettle = 5;  // More than the second pause after a copy has failed.

}  // namespace

// A copy that failed although there seemed to be room may well fail again, and each attempt holds up its shard. So
// the pauses grow for as long as that goes on, until they leave the shard time to go on alone, whoever else is tried.
void RoomOffers::on_own_decline(std::int32_t status, Instant now) {
  offered_ = 0;
  measure_at_ = now;
  declined_at_ = invited_at_ = now;
  has_answered_ = false;
  machine_was_full_ = status == kMachineIsFull;
  if (status != kDespiteRoom || now < offer_from_) return;
  const Duration longest = 2 * view_.rules().expel;
  pause_ =
      now < offer_from_ + longest ? std::clamp(2 * pause_, 2 * lease(), std::max(longest, 2 * lease())) : 2 * lease();
  offer_from_ = now + pause_;
}

// A node knows only its own surplus. So its neighbours give theirs back, and it offers the room when it sees it.
void RoomOffers::on_decline(const Event& decline) {
  if (decline.status != kMachineIsFull || !memory_.entry(decline.author).same_machine) return;
  memory_.header().repair_lacks_room = true;
  recall_surplus(memory_);
}

void RoomOffers::poll(Instant now) {
  if (now < measure_at_) return;
  const bool has_declined = too_large() != kNeverDeclined;
  measure_at_ = now + lease() / (has_declined ? 8 : 2);
  if (memory_.header().shards_at_risk.get() == 0) memory_.header().repair_lacks_room = false;
  const Room room = heap_.room();
  memory_.header().spare.set(room.spare);
  const bool has_more = now >= offer_from_ && room.least() >= std::max(too_large(), offered_);
  const bool is_awaited = view_.node(self_).may_regain_room && !has_answered_;
  if (is_awaited ? !has_settled(now) : !has_more) return;
  if (has_more) offered_ = room.least() + 1;
  has_answered_ = true;
  outbox_.propose({.kind = EventKind::offer, .too_large = offered_});
}

// Writes may be waiting for the answer, so it comes in any case. Half a lease lets a third copy be freed, here or on
// the node that it has replaced, and lets that node say so. Nothing tells when a machine's memory will be back.
bool RoomOffers::has_settled(Instant now) {
  if (view_.is_invited(self_) || machine_was_full_) invited_at_ = now;
  return now >= std::min(std::max(offer_from_, invited_at_ + lease() / 2), declined_at_ + kLeasesToSettle * lease());
}

}  // namespace ferry
