#include "core/conductor/shedding.h"

#include <utility>

#include "base/data/bytes.h"

namespace ferry {
namespace {

constexpr int kLeasesToHost = 2, kLeasesToReturn = 8, kMostLeasesToReturn = 24, kLeasesToForget = 64;
constexpr int kLeasesQuiet = 2;
constexpr int kLeasesRecalled = 4, kMostDoublings = 6;
constexpr double kLeastPatience = 0.75;  // What partners say of themselves is up to half a lease old.

}  // namespace

void Shedding::poll(Instant now) {
  if (!std::exchange(has_polled_, true) && is_slow()) blamed_at_ = late_at_ = now;  // Its node's last agent said so.
  follow_recalls(now);
  const bool may_shed = !memory_.header().keeps_roles && now >= recalled_until_;
  const bool was_in_debt = std::exchange(is_in_debt_, lateness_.debt() > 0);
  if (is_in_debt_ && !was_in_debt)
    for (const ShardId id : view_.shards()) memory_.entry(id).demand.store(Demand::none, std::memory_order_relaxed);
  has_been_calm_ |= now >= late_at_ + rest(kLeasesToReturn) / 2;
  if (lateness_.is_late() && lateness_.debt() >= kLeastPatience) late_at_ = now;
  if (lateness_.is_late() && may_shed) shed(now);
  Shift& shift = memory_.header().shift;
  // An idle link has no waits, however slow it is.
  shift.is_late = is_slow() && (now < late_at_ + lease() || (shift.is_late && lateness_.receives_little()));
  if (!lateness_.is_job_quiet() || shift.is_open) busy_at_ = now;
  if (is_slow() && (now < recalled_until_ || may_return(now)))
    propose({.kind = EventKind::keeps_up, .epoch = view_.node(self_).verdicts}, now);
  if (now < hosts_checked_at_ + lease() / 4) return;
  hosts_checked_at_ = now;
  const bool is_well = !lateness_.is_late() && lateness_.debt() < kLeastPatience / 4;
  may_host_ = is_well && (!is_slow() || now >= late_at_ + rest(kLeasesToHost)) && has_room();
}

// While an allocation waits for room, no node should hold more than its share.
void Shedding::follow_recalls(Instant now) {
  if (std::exchange(recalls_, view_.recalls()) != view_.recalls()) recalled_until_ = now + kLeasesRecalled * lease();
  const std::uint32_t waits = memory_.header().room_waits;
  const bool is_due = now + kLeasesRecalled / 2 * lease() >= recalled_until_;
  if (std::exchange(room_waits_, waits) != waits && is_due && (now < recalled_until_ || view_.has_slow_nodes()))
    propose({.kind = EventKind::recall, .epoch = recalls_}, now);
}

void Shedding::shed(Instant now) {
  const double debt = lateness_.debt();
  if (debt + lateness_.weight() < kLeastPatience) return;
  if (debt >= kLeastPatience && !is_slow() && view_.is_invited(self_)) note_verdict(now);
  // While ranks only fill their own memory, the slow node's own will be the last whatever moves.
  const auto demand_for = [this](ShardId id) { return memory_.entry(id).demand.load(); };
  if (std::ranges::none_of(view_.shards(), [&](ShardId id) { return demand_for(id) == Demand::by_others; })) return;
  std::erase_if(asked_at_, [&](const auto& entry) { return now >= entry.second + lease() / 4; });
  for (const ShardId id : view_.shards()) {
    const Placement shard = view_.placement(id);
    const bool leads = shard.primary == self_;
    if (!shard.serves() || (leads ? demand_for(id) != Demand::by_others : shard.mirror != self_)) continue;
    const NodeId other = leads ? shard.mirror : shard.primary;
    // A takeover must wait for a lease, which may as well begin now.
    if (debt + (leads ? lateness_.weight() : 0) < patience(id) || !lateness_.is_far_quicker(other)) continue;
    const bool is_due = debt >= patience(id);
    const bool if_used = demand_for(id) == Demand::none;
    if (is_due && !if_used) note_verdict(now);
    if (asked_at_.emplace(std::pair(id, is_due), now).second)
      outbox_.send(other, wire::Relieve{.shard = id, .epoch = shard.epoch, .is_due = is_due, .if_used = if_used}, {});
  }
}

void Shedding::note_verdict(Instant now) {
  const std::optional<Instant> last = std::exchange(blamed_at_, now);
  const bool is_new = std::exchange(has_been_calm_, false);
  const bool is_relapse = last && (is_slow() || now < *last + rest(kMostLeasesToReturn) + kLeasesToForget * lease());
  if (is_new) relapses_ = is_relapse ? std::min(relapses_ + 1, kMostDoublings) : 0;
  if (is_new || !is_slow())
    propose(lags_event(view_.node(self_).verdicts, lateness_.wait(), lateness_.usual_wait()), now);
}

double Shedding::patience(ShardId id) const {
  const double lot = double(scramble(raw(id)) % 1024) / 1024;
  return (kLeastPatience + lot / 2) * (1 << std::clamp(int(view_.evictions_of(id)) - 1, 0, kMostDoublings));
}

// In a busy job the copies take links from the work. The last tasks of a pool leave them idle, but its fold follows.
bool Shedding::may_return(Instant now) const {
  const bool is_quiet = now >= busy_at_ + kLeasesQuiet * lease();
  return now >= late_at_ + rest(is_quiet ? kLeasesToReturn : kMostLeasesToReturn);
}

// For its part of a slow machine's copies, and then of a lost machine's.
bool Shedding::has_room() const {
  const NodeHeader& header = memory_.header();
  std::uint64_t largest = 0;
  for (const Rank rank : view_.layout().ranks_on(self_)) {
    std::uint64_t bytes = 0;
    for (const ShardKind kind : kMirroredKinds) bytes += memory_.entry(shard_of(rank, kind)).copy_bytes;
    largest = std::max(largest, bytes);
  }
  const std::uint64_t own = header.shape.local_ranks, here = std::max(own, header.ranks_on_machine.get());
  const std::uint64_t copies = 2 + 3 * own * here / std::max<std::uint64_t>(header.shape.ranks - here, 1);
  return std::min(header.allowance.get(), header.spare.get() / std::max<std::uint64_t>(here, 1) * own) >=
         copies * largest;
}

// The store may be slow to show an event, and any may be void.
void Shedding::propose(Event event, Instant now) {
  if (now < propose_at_) return;
  propose_at_ = now + lease() / 2;
  outbox_.propose(event);
}

}  // namespace ferry
