#include "core/conductor/dealing.h"

#include <utility>

#include "core/view/deal.h"

namespace ferry {
namespace {

constexpr int kReadingsInLease = 2, kLeastReadings = 6, kMostDoublings = 10;
constexpr std::uint32_t kReadingsRemembered = 128;

// A link that lacks a third of the usual rate hands over all its mirrors.
std::int32_t part_to_deal(std::uint64_t own_rate, std::uint64_t usual_rate) {
  if (own_rate >= usual_rate) return 0;
  return std::min(std::int32_t((usual_rate - own_rate) * 3 * kAllMirrors / usual_rate), kAllMirrors);
}

}  // namespace

wire::LinkLoad Dealing::load_for(NodeId partner, Instant now) const {
  wire::LinkLoad load = own_;
  const NodeEntry& entry = memory_.entry(partner);
  if (now < entry.lag_at.load() + 2 * lease()) load.your_lag_us = std::min<Duration>(entry.lag, 1h) / 1us;
  return load;
}

void Dealing::poll(Instant now) {
  const bool lacks_room = memory_.header().link.room_is_awaited;
  if (lacks_room && !has_ended_ && view_.has_deals()) {
    has_ended_ = true;
    outbox_.propose({.kind = EventKind::end_deals});
  }
  if (now < traffic_.at + lease() / kReadingsInLease) return;
  std::erase_if(partners_, [&](const auto& entry) { return now >= entry.second.heard_at + lease(); });
  measure_link(now);
  measure_room();
  if (now < memory_.header().link.saturate_until.load() + lease()) return;  // A speed test makes any link lag.
  if (const auto reading = compare(); reading && !lacks_room)
    judge(*reading);
  else
    slower_ = faster_ = {};
}

// A slow link lags with all its partners, whichever way it is full, and each of those only with that one.
void Dealing::measure_link(Instant now) {
  const Traffic earlier = std::exchange(traffic_, Traffic::of(memory_.header(), now));
  own_.kib_s = (own_.kib_s + traffic_.rate_since(earlier) / KiB) / 2;
  // Bytes count as sent once they are queued, so only those received can set a record.
  Traffic inward = traffic_;
  inward.sent = earlier.sent;
  received_kib_s_ = (received_kib_s_ + inward.rate_since(earlier) / KiB) / 2;
  record_kib_s_ = std::max(record_kib_s_ - record_kib_s_ / kReadingsRemembered, received_kib_s_);
  own_.best_kib_s = std::max(record_kib_s_, own_.kib_s);
  std::vector<std::uint64_t> lags;
  for (const auto& [node, partner] : partners_) {
    const std::uint32_t lag = std::max(partner.load.your_lag_us, load_for(node, now).your_lag_us);
    if (lag > 0 && view_.are_apart(node, self_)) lags.push_back(lag);
  }
  own_.lag_us = lags.empty() ? 0 : (own_.lag_us + median(lags)) / 2;
}

bool Dealing::lags_far() const {
  std::vector<std::uint32_t> lags;
  for (const auto& [node, partner] : partners_)
    if (partner.load.lag_us > 0 && view_.are_apart(node, self_)) lags.push_back(partner.load.lag_us);
  return lags.size() >= 2 && own_.lag_us * 1us >= lease() / 64 && own_.lag_us / 3 >= median(lags);
}

// For its part of one machine's mirrors, and then of a lost machine's copies, which are twice as many.
void Dealing::measure_room() {
  const NodeHeader& header = memory_.header();
  largest_copy_ = 0;
  for (const Rank rank : view_.layout().ranks_on(self_))
    largest_copy_ = std::max(largest_copy_, memory_.entry(shard_of(rank)).copy_bytes.load());
  const std::uint64_t own = header.shape.local_ranks, here = std::max(own, header.ranks_on_machine.get());
  const std::uint64_t copies = 2 + 3 * own * here / std::max<std::uint64_t>(header.shape.ranks - here, 1);
  own_.has_room = std::min(header.allowance.get(), header.spare.get() / here * own) >= copies * largest_copy_;
}

std::optional<Dealing::Reading> Dealing::compare() const {
  const NodeHeader& header = memory_.header();
  if (header.keeps_roles || !view_.may_deal() || view_.is_vacating(self_) || header.shards_at_risk.get() > 0) return {};
  std::vector<std::uint32_t> rates, best_rates, lags;
  std::uint64_t rates_here = own_.kib_s, best_here = own_.best_kib_s, nodes_here = 1;
  bool have_room = true;
  for (const auto& [node, partner] : partners_) {
    if (view_.is_vacating(node)) continue;
    if (!view_.are_apart(node, self_)) {
      rates_here += partner.load.kib_s, best_here += partner.load.best_kib_s, ++nodes_here;
    } else if (partner.load.lag_us > 0) {
      rates.push_back(partner.load.kib_s);
      best_rates.push_back(partner.load.best_kib_s);
      lags.push_back(partner.load.lag_us);
      have_room &= bool(partner.load.has_room);
    }
  }
  if (rates.size() < 2) return {};
  const bool is_full = own_.lag_us * 1us >= std::max<Duration>(lease() / 200, median(lags) * 3us / 2);
  const bool others_are_far_from_full = own_.lag_us / 3 >= median(lags);
  const std::uint64_t usual_rate = median(rates) * KiB * (others_are_far_from_full ? 8 : 7) / 7;
  // What they would carry if they were as near to their best as this link is. Only a full link is at its best.
  const std::uint64_t like_rate = median(best_rates) * rates_here / std::max<std::uint64_t>(best_here, 1) * KiB;
  return Reading{rates_here * KiB / nodes_here, is_full ? std::max(usual_rate, like_rate) : usual_rate, is_full,
                 have_room};
}

void Dealing::Spell::add(const Reading& reading, bool agrees) {
  score += agrees ? 1 : -2;
  ++readings, own_rates += reading.own_rate, usual_rates += reading.usual_rate;
  if (score <= 0) *this = {};
}

void Dealing::judge(const Reading& reading) {
  const std::int32_t wanted = part_to_deal(reading.own_rate, reading.usual_rate);
  const std::int32_t worth_it = std::clamp(dealt() + kAllMirrors / 4, kAllMirrors * 3 / 8, kAllMirrors);
  slower_.add(reading, reading.is_full && reading.others_have_room && wanted > dealt());
  faster_.add(reading, dealt() > 0 && !reading.is_full && 4 * reading.own_rate > 5 * verdict_.own_rate);
  if (has_lasted(slower_)) {
    const Spell spell = std::exchange(slower_, {});
    if (const std::int32_t part = part_to_deal(spell.own_rates, spell.usual_rates); part >= worth_it)
      propose(part, spell);
  } else if (has_lasted(faster_)) {
    Spell spell = std::exchange(faster_, {});
    spell.usual_rates = std::max(spell.usual_rates, verdict_.usual_rate * spell.readings);
    const std::int32_t part = part_to_deal(spell.own_rates, spell.usual_rates);
    if (part + kAllMirrors * 3 / 8 > dealt()) return;
    returns_ = std::min(returns_ + 1, kMostDoublings);
    propose(part, spell);
  }
}

bool Dealing::has_lasted(const Spell& spell) const {
  const double usual_bytes = double(spell.usual_rates) * (lease() / kReadingsInLease / 1.0s);
  const std::uint64_t all_mirrors = memory_.shape().local_ranks * largest_copy_;
  return spell.score >= kLeastReadings << returns_ && usual_bytes >= double(2 * all_mirrors << returns_);
}

void Dealing::propose(std::int32_t dealt, const Spell& spell) {
  verdict_ = {spell.own_rates / spell.readings, spell.usual_rates / spell.readings};
  slower_ = faster_ = {};
  outbox_.propose({.kind = EventKind::deal, .status = dealt});
}

}  // namespace ferry
