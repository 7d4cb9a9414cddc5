#include "core/conductor/lateness.h"

#include <set>
#include <utility>

namespace ferry {
namespace {

constexpr int kLateBy = 4;                // Healthy machines differ by a factor of two.
constexpr int kLeastWaitsInLease = 32;    // Shorter ones never count.
constexpr double kLeastWeight = 1.0 / 7;  // See Lateness::debt.
constexpr int kLeasesInMean = 16;
constexpr std::uint64_t kReadingsRemembered = 256;
constexpr std::uint64_t kTakenInPassing = 16 * MiB;  // Of the heap, between two readings.

std::uint32_t in_us(Duration wait) { return std::uint32_t(std::clamp<Duration>(wait, {}, 1h) / 1us); }

// One pause must not outweigh all the rest.
void add_to_mean(NodeEntry& node, Duration wait, double leases, Duration lease) {
  const Duration before = node.mean_wait.load(std::memory_order_relaxed);
  const auto step = (std::min(wait, lease / 4) - before) * leases / kLeasesInMean;
  node.mean_wait.store(before + std::chrono::duration_cast<Duration>(step), std::memory_order_relaxed);
}

}  // namespace

wire::Load Lateness::load_for(NodeId partner, Instant now) const {
  const auto found = partners_.find(partner);
  return {.with_you_us = found != partners_.end() ? in_us(found->second.wait(now - lease() / 2)) : 0,
          .wait_us = in_us(wait_),
          .kib_s = std::uint32_t(kib_s_),
          .best_kib_s = std::uint32_t(std::max(record_kib_s_, kib_s_))};
}

void Lateness::on_pong(NodeId from, const wire::Pong& pong, Instant now) {
  if (!view_.are_apart(from, self_) || pong.answers_repeat || pong.ping_sent_at > now) return;
  Partner& partner = partners_[from];
  partner.load = pong.load;
  partner.heard_at = now;
  partner.round_trip = outbox_.packets(from).least_round_trip;
  partner.ping_wait = now - pong.ping_sent_at - partner.round_trip;
  memory_.entry(from).is_timed.store(true, std::memory_order_relaxed);
}

void Lateness::poll(Instant now) {
  collect_waits(now);
  if (now >= traffic_.at + lease() / 4) measure_traffic(now);
  weight_ = 0;
  const Duration elapsed = now - std::exchange(polled_at_, now);
  const bool has_compared = compare(now);
  // After a pause or a cut, the waits that are reported are of that.
  if (!has_compared || elapsed > lease() / 2) doubts_until_ = now + lease();
  if (!has_compared) return;
  const double leases = std::min(1.0 * elapsed / lease(), 0.25);
  add_to_mean(memory_.entry(self_), wait_, leases, lease());
  for (const auto& [node, partner] : partners_)
    add_to_mean(memory_.entry(node), partner.load.wait_us * 1us, leases, lease());
  // A link that is only a little slower than the others is full too, but the job loses little by it.
  const Duration counted = 2 * kib_s_ >= usual_best_kib_s_ ? wait_ / 2 : wait_;
  const bool waits = wait_ >= lease() / kLeastWaitsInLease && counted >= kLateBy * usual_wait_;
  const bool is_late = waits && !is_hot() && now >= allocates_until_ && !heap_.is_taking();
  if (!is_late) {
    debt_ = std::max(0.0, debt_ - leases * (debt_ + 2 * kLeastWeight));
    return;
  }
  const bool is_in_doubt = now < doubts_until_ || (2 * kib_s_ >= usual_kib_s_ && is_repairing());
  weight_ = std::clamp(6.0 * counted / lease() - 0.5, kLeastWeight, is_in_doubt ? kLeastWeight : 1.0);
  debt_ += leases * weight_;
}

void Lateness::collect_waits(Instant now) {
  std::erase_if(partners_, [&](const auto& entry) {
    const auto& [node, partner] = entry;
    const bool is_gone = now >= partner.heard_at + 2 * lease() || !view_.is_live(node);
    if (is_gone) memory_.entry(node).is_timed = false;
    return is_gone;
  });
  for (auto& [node, partner] : partners_)
    if (const auto wait = memory_.entry(node).queue_wait.take()) {
      partner.queue_wait = *wait - partner.round_trip;
      partner.timed_at = now;
    }
}

void Lateness::measure_traffic(Instant now) {
  const Traffic earlier = std::exchange(traffic_, Traffic::of(memory_.header(), now));
  const std::uint64_t inward = traffic_.inward_rate_since(earlier) / KiB;
  const std::uint64_t outward = traffic_.outward_rate_since(earlier) / KiB;
  // One burst may only have been queued.
  const std::uint64_t kib_s = std::max(inward, std::min(outward, std::exchange(outward_kib_s_, outward)));
  kib_s_ = std::max(kib_s, (kib_s_ + kib_s) / 2);  // A node must be seen to be hot before its debt is due.
  inward_kib_s_ = (3 * inward_kib_s_ + inward) / 4;
  record_kib_s_ = std::max(record_kib_s_ - record_kib_s_ / kReadingsRemembered, inward_kib_s_);
  // Caches and sums take some for bytes that arrive, and parking takes most when a node is slow. An allocation takes
  // far more, and keeps lanes busy. The waits that it causes are still reported when it is over.
  const std::uint64_t taken_before = std::exchange(heap_taken_, heap_.taken());
  if (heap_taken_ - taken_before > traffic_.received - earlier.received + kTakenInPassing)
    allocates_until_ = now + lease();
}

// Over the machines, each with the greatest figure of its nodes. Of an even number, the lower.
template <class Figure>
auto Lateness::median(Figure figure) const {
  std::map<std::uint64_t, decltype(figure(Partner{}))> by_machine;
  for (const auto& [node, partner] : partners_) {
    auto& greatest = by_machine[view_.node(node).machine];
    greatest = std::max(greatest, figure(partner));
  }
  std::vector<decltype(figure(Partner{}))> figures;
  figures.reserve(by_machine.size());
  for (const auto& [machine, greatest] : by_machine) figures.push_back(greatest);
  std::ranges::sort(figures);
  return figures[(figures.size() - 1) / 2];
}

// It takes two other machines to tell which end of a path is at fault.
bool Lateness::compare(Instant now) {
  const Instant fresh_from = now - lease() / 2;
  const auto is_heard = [&](const auto& entry) { return entry.second.heard_at > fresh_from; };
  const auto first = std::ranges::find_if(partners_, is_heard);
  const auto is_second = [&](const auto& entry) {
    return is_heard(entry) && view_.are_apart(entry.first, first->first);
  };
  if (std::none_of(first, partners_.end(), is_second)) return false;
  const auto wait_with = [&](const Partner& one) {
    return std::max<Duration>(one.wait(fresh_from), one.load.with_you_us * 1us);
  };
  wait_ = median(wait_with);
  usual_wait_ = median([](const Partner& one) { return one.load.wait_us; }) * 1us;
  usual_kib_s_ = median([](const Partner& one) { return one.load.kib_s; });
  usual_best_kib_s_ = median([](const Partner& one) { return one.load.best_kib_s; });
  return true;
}

bool Lateness::is_hot() const { return 8 * kib_s_ > 9 * usual_kib_s_ && 8 * kib_s_ >= 7 * usual_best_kib_s_; }

// A repair fills the links of both holders, however quick they are. That excuses no node which carries little.
bool Lateness::is_repairing() const {
  return std::ranges::any_of(view_.shards(), [this](ShardId id) {
    const Placement shard = view_.placement(id);
    return shard.is_being_repaired() && (shard.primary == self_ || shard.mirror == self_);
  });
}

bool Lateness::is_far_quicker(NodeId partner) const {
  const auto found = partners_.find(partner);
  return found != partners_.end() && found->second.load.wait_us * 1us * kLateBy <= wait();
}

// A node of few ranks has few partners, so each also speaks for the other nodes of its machine.
std::vector<NodeId> Lateness::willing_hosts(Instant now) const {
  const auto is_willing = [&](const Partner& one) { return one.load.may_host && now < one.heard_at + lease() / 2; };
  std::set<std::uint64_t> machines;
  for (const auto& [node, partner] : partners_)
    if (is_willing(partner)) machines.insert(view_.node(node).machine);
  std::vector<NodeId> hosts;
  for (NodeId node{0}; raw(node) < view_.layout().nodes(); node = NodeId{raw(node) + 1}) {
    const NodeInfo& info = view_.node(node);
    if (partners_.contains(node) ? is_willing(partners_.at(node)) : machines.contains(info.machine) && !info.is_slow)
      hosts.push_back(node);
  }
  return hosts;
}

}  // namespace ferry
