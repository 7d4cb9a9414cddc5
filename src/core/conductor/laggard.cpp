#include "core/conductor/laggard.h"

#include <utility>

namespace ferry {

wire::WriteWaits Laggard::waits_for(NodeId partner, Instant now) const {
  const auto wait = waits_.find(partner);
  const bool is_fresh = wait != waits_.end() && now < wait->second.timed_at + lease();
  return {.for_you_us = is_fresh ? wait->second.us : 0, .usual_us = usual_wait_us_, .for_me_us = own_wait_us_};
}

void Laggard::poll(Instant now) {
  if (now < traffic_.at + lease() / 2) return;
  const NodeHeader& header = memory_.header();
  std::erase_if(partners_, [&](const auto& entry) {
    const auto& [node, partner] = entry;
    return now >= partner.heard_at + 2 * lease() || view_.is_vacating(node) || !view_.are_apart(node, self_);
  });
  collect_waits(now);

  const Traffic earlier = std::exchange(traffic_, Traffic::of(header, now));
  const std::uint64_t sent = traffic_.sent - earlier.sent, received = traffic_.received - earlier.received;
  const double seconds = (now - earlier.at) / 1.0s;
  sent_kib_s_ = (sent_kib_s_ + std::uint64_t(double(sent) / seconds) / KiB) / 2;
  received_kib_s_ = (received_kib_s_ + std::uint64_t(double(received) / seconds) / KiB) / 2;

  // Caches and sums take a little all the time, for bytes that arrive. An allocation takes far more than arrives.
  const std::uint64_t taken_before = std::exchange(heap_taken_, heap_.taken());
  if (header.keeps_roles || view_.is_vacating(self_) || heap_taken_ - taken_before > received) {
    lags_ = false;
    holds_up_.score = is_slow_.score = 0;
    own_wait_us_ = 0;
  } else if (!heap_.is_taking() && earlier.at >= header.link.saturate_until.load()) {
    judge(std::min<double>(seconds / (lease() / 1.0s), 1));  // A starved agent reads late. One long pause is no spell.
  }
}

void Laggard::collect_waits(Instant now) {
  for (NodeId node{0}; raw(node) < view_.layout().nodes(); node = NodeId{raw(node) + 1})
    if (const auto wait = memory_.entry(node).write_wait.take(); wait && view_.are_apart(node, self_))
      waits_[node] = {std::uint32_t(*wait / 1us), now};
  std::vector<std::uint32_t> all;
  all.reserve(waits_.size());
  for (const auto& [node, wait] : waits_) all.push_back(wait.us);
  usual_wait_us_ = all.size() < 2 ? 0 : median(all);
}

bool Laggard::has_served_gets() {
  std::uint64_t gets = 0;
  for (const Inbox& inbox : memory_.header().inboxes) gets += inbox.remote_gets.get();
  return std::exchange(gets_served_, gets) != gets;
}

template <class Figure>
std::uint64_t Laggard::usual(Figure figure) const {
  std::vector<std::uint32_t> figures;
  figures.reserve(partners_.size());
  for (const auto& [node, partner] : partners_) figures.push_back(figure(partner));
  return figures.empty() ? 0 : median(figures);
}

void Laggard::judge(double leases) {
  std::vector<std::uint32_t> for_this, for_others;
  for (const auto& [node, partner] : partners_) {
    if (partner.signs.waits.for_you_us == 0) continue;
    for_this.push_back(partner.signs.waits.for_you_us);
    for_others.push_back(partner.signs.waits.usual_us);
  }
  // A single writer may itself be the slow one.
  own_wait_us_ = for_this.size() < 2 ? 0 : median(for_this);
  const Duration wait = own_wait_us_ * 1us;
  // Repairs make healthy nodes lag. But a node can be so slow that it keeps causing them.
  if (memory_.header().shards_at_risk.get() > 0 && wait < lease() / 2) return;

  // Writers that are slow wait for all nodes alike. And when all are written to alike, none stands out.
  const std::uint64_t usual_us = std::max<std::uint64_t>(
      for_others.empty() ? 0 : median(for_others), usual([](const Partner& one) { return one.signs.waits.for_me_us; }));
  // Gets are not timed. And in a small job every node has a mirror here, so that writes to all of them wait.
  const bool is_in_demand = has_served_gets() || own_wait_us_ > 0;
  const bool holds_up = (wait >= lease() / 64 && own_wait_us_ >= 3 * usual_us) || (is_in_demand && dealing_.lags_far());
  const bool is_worst =
      std::ranges::all_of(partners_, [&](const auto& one) { return one.second.signs.waits.for_me_us < own_wait_us_; });
  lags_ = holds_up || (is_worst && wait >= lease() / 200 && own_wait_us_ >= usual_us * 3 / 2);
  holds_up_.add(holds_up, leases);
  is_slow_.add(holds_up && carries_far_less() && !may_wait_for_its_mirrors(), leases);
}

bool Laggard::carries_far_less() const {
  const std::uint64_t rate = usual([](const Partner& one) { return one.load.kib_s; });
  const std::uint64_t best = usual([](const Partner& one) { return one.load.best_kib_s; });
  // With next to nothing to carry it has no queue. The waits then show how far away it is, and not what it can do.
  const bool has_work = 20 * std::max(sent_kib_s_, received_kib_s_) >= best;
  // A hot shard's primary sends more than others do, and its mirror takes in nearly as much as any can.
  const bool is_hot = sent_kib_s_ > rate || 3 * received_kib_s_ > 2 * best;
  const bool have_room = std::ranges::all_of(partners_, [](const auto& one) { return bool(one.second.load.has_room); });
  return 3 * sent_kib_s_ < best && has_work && !is_hot && have_room;
}

// A write waits for the mirror too. Unless that is true of only a few of its shards, the traffic proves nothing.
bool Laggard::may_wait_for_its_mirrors() const {
  const std::uint32_t own_us = std::max(own_wait_us_, dealing_.lag_us());
  const auto is_slow_too = [&](NodeId mirror) {
    if (!partners_.contains(mirror)) return true;
    const Partner& partner = partners_.at(mirror);
    return std::max(partner.signs.waits.for_me_us, partner.load.lag_us) >= own_us / 2;
  };
  std::uint32_t served = 0, held_up = 0;
  for (const ShardId id : view_.shards()) {
    const Placement shard = view_.placement(id);
    if (shard.primary != self_ || shard.mirror == kNoNode) continue;
    ++served;
    held_up += is_slow_too(shard.mirror);
  }
  return 8 * held_up > served;
}

bool Laggard::is_loss_common() const {
  const auto lossy = std::ranges::count_if(partners_, [](const auto& one) { return bool(one.second.signs.is_lossy); });
  return 4 * lossy > std::ssize(partners_);
}

}  // namespace ferry
