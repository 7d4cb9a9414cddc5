#include "core/conductor/shedding.h"

#include <numeric>
#include <utility>

#include "core/view/sample.h"

namespace ferry {
namespace {

constexpr std::size_t kReferences = 3, kLeastReferences = 2;
constexpr int kSuspectReadings = 4;
constexpr std::uint64_t kReadingsForLosses = 16;  // Four leases.
// Healthy machines differ by a factor of two. The gap between these two keeps one near a limit from flapping.
constexpr std::uint64_t kSlowBy = 3, kRecoveredWithin = 2;
constexpr std::uint64_t kBrokenBy = 100;
constexpr std::uint32_t kVerdictsToShed = 4, kVerdictsToReturn = 3, kLossyReadings = 3, kBadResultsToRest = 3;
constexpr int kLeastLeasesShed = 8, kLongestRestInLeases = 64, kLongestRestAtWork = 16, kMostInquiriesInVain = 4;
constexpr int kLeasesBelieved = 64;

}  // namespace

void Shedding::poll(Instant now) {
  if (watchdog_.is_ailing()) test_.discard();
  test_.poll(now);
  if (test_.is_running()) return;
  if (inquiry_ && !inquiry_->has_asked) ask_references();
  tell_result(now);
  if (inquiry_ && (inquiry_->awaited.empty() || now >= inquiry_->began + 4 * lease())) end_inquiry(now);
  if (now < traffic_.at + lease() / 4) return;
  take_readings(now);
  const int weight = keeps_losing_packets() ? kSuspectReadings : 1;  // That has taken several readings already.
  suspicion_ = std::clamp(suspicion_ + (is_suspect(now) ? weight : -1), 0, kSuspectReadings);
  if (was_outdone(now)) suspicion_ = kSuspectReadings;
  const bool has_grounds = is_shed() || is_in_series() || suspicion_ == kSuspectReadings;
  // Lag shows sooner than loss does, so the rest after an inquiry into the first must not put off one into the second.
  const bool has_news = !is_shed() && keeps_losing_packets() && !losses_.judged;
  if (has_grounds && !inquiry_ && (now >= next_inquiry_ || has_news)) begin_inquiry(now);
}

// ---- Suspicion ----

// A node whose own link may be full blames no mirror, whose test would only fill it further.
wire::LinkSigns Shedding::signs_for(NodeId partner, Instant now) const {
  const auto in_us = [](Duration lag) { return std::uint32_t(std::min<Duration>(lag, 1h) / 1us); };
  const bool may_be_at_fault = test_.rate() > 0 ? 2 * job_rate_ >= test_.rate() : suspicion_ > 0;
  const Duration its_lag = may_be_at_fault ? Duration{} : lag_toward(partner, now).value_or(Duration{});
  return {is_busy_, in_us(lag_but_for(partner, now)), is_lossy(), in_us(its_lag),
          std::uint32_t(best_usual_rate_ / KiB)};
}

void Shedding::on_partner_signs(NodeId from, wire::LinkSigns signs, Instant now) {
  partners_[from] = {signs, now};
  if (best_usual_rate_ == 0 && signs.usual_kib_s > 0) usual_until_ = now + kLeasesBelieved * lease();
  best_usual_rate_ = std::max(best_usual_rate_, std::uint64_t{signs.usual_kib_s} * KiB);
}

std::optional<Duration> Shedding::lag_toward(NodeId mirror, Instant now) const {
  const NodeEntry& entry = memory_.entry(mirror);
  const Duration lag = entry.lag;
  // Samples are a dozen round trips apart.
  if (now - entry.lag_at.load() >= 2 * lease() + 16 * std::min(lag, lease())) return std::nullopt;
  return lag;
}

// The partner measures itself against this. If it is slow, the lag that it causes here must not make it look usual.
Duration Shedding::lag_but_for(NodeId partner, Instant now) const {
  std::vector<Duration> lags;
  for (const auto& [node, known] : partners_)
    if (const auto lag = lag_toward(node, now); lag && node != partner) lags.push_back(*lag);
  return lags.empty() ? lag_ : std::min(lag_, median(lags));
}

Duration Shedding::lag(Instant now) const {
  std::vector<Duration> reported;
  for (const auto& [node, partner] : partners_)
    if (partner.signs.your_lag_us > 0 && now < partner.heard_at + 2 * lease() && view_.are_apart(node, self_))
      reported.push_back(partner.signs.your_lag_us * 1us);
  return now < logged_at_ + 2 * lease() || reported.empty() ? lag_ : std::max(lag_, median(reported));
}

void Shedding::take_readings(Instant now) {
  const NodeHeader& header = memory_.header();
  const Traffic earlier = std::exchange(traffic_, Traffic::of(header, now));
  if (header.link.lossy_readings == 0) losses_ = {};
  if (!test_.has_result_since(earlier.at)) {
    const std::uint64_t rate = traffic_.rate_since(earlier);
    job_rate_ = (job_rate_ + rate) / 2;
    losses_.sum_of_rates += rate;
    ++losses_.readings;
  } else {
    job_rate_ = std::min(job_rate_, test_.rate());  // The job's traffic was part of the test's.
  }
  is_busy_ = traffic_.was_busy_since(earlier);

  std::uint64_t samples = 0, total_ns = 0, unacknowledged = 0;
  for (std::uint32_t lane = 0; lane < header.lanes; ++lane) {
    const MirrorLag& lag = header.inboxes[lane].mirror_lag;
    for (const Counter& bucket : lag.delay.buckets) samples += bucket.get();
    total_ns += lag.delay.total_ns.get();
    unacknowledged += lag.bytes.get();
  }
  const std::uint64_t new_samples = samples - std::exchange(lag_samples_, samples);
  const Duration new_total(total_ns - std::exchange(lag_total_ns_, total_ns));
  if (new_samples > 0 || unacknowledged > 0) logged_at_ = now;
  if (new_samples > 0)
    lag_ = (lag_ + new_total / std::int64_t(new_samples)) / 2;
  else if (unacknowledged == 0)
    lag_ /= 2;
}

// A slow node lags toward all its mirrors, and each of its partners only toward that one.
bool Shedding::is_suspect(Instant now) const {
  const NodeHeader& header = memory_.header();
  const Duration own_lag = lag(now);
  if (header.keeps_roles || own_lag < lease() / 200) return false;
  // Repairs make healthy nodes lag. But a link can be so slow that it keeps causing them.
  if (header.shards_at_risk.get() > 0 && own_lag < lease() / 2) return false;
  if (now < usual_until_ && job_rate_ * kSlowBy >= best_usual_rate_ && !keeps_losing_packets()) return false;
  std::vector<Duration> lags;
  std::size_t lossy = 0;
  for (const auto& [node, partner] : partners_) {
    if (!can_be_compared(node, partner, now)) continue;
    lags.push_back(partner.signs.lag_us * 1us);
    lossy += partner.signs.is_lossy;
  }
  if (lags.empty() || shares_its_link()) return false;
  if (keeps_losing_packets() && 4 * lossy <= lags.size()) return true;
  // A speed test blinds the count of lost packets on every node that takes part. So where losses may explain the lag,
  // here or on one partner, that count goes first.
  const bool is_counting_losses = header.link.lossy_readings > 0 && !keeps_losing_packets();
  if ((is_counting_losses && losses_.readings < kReadingsForLosses) || lossy == 1) return false;
  // Nor may tests follow each other so closely that the count never begins, unless the job has slowed far since.
  if (test_.has_result_since(now - 8 * lease()) && job_rate_ * kSlowBy >= test_.rate()) return false;
  return !is_any_busy(now) && own_lag >= 2 * median(lags);
}

// Its own logs may be idle, or too stuck to give samples. Then its partners lag first, and test it as a reference.
bool Shedding::was_outdone(Instant now) const {
  const Instant lately = now - lease();
  if (asker_.heard_at < lately || !test_.has_result_since(lately) || test_.was_busy()) return false;
  if (memory_.header().keeps_roles || is_any_busy(now)) return false;
  // A link that carried next to nothing is not slow but broken, and PathMonitor judges that.
  return test_.rate() * kSlowBy < asker_.rate && test_.rate() * kBrokenBy > asker_.rate && !shares_its_link();
}

bool Shedding::can_be_compared(NodeId node, const Partner& partner, Instant now) const {
  return now < partner.heard_at + 2 * lease() && view_.are_apart(node, self_) && !view_.is_vacating(node);
}

bool Shedding::is_any_busy(Instant now) const {
  return is_busy_ || std::ranges::any_of(partners_, [&](const auto& entry) {
           return entry.second.signs.is_busy && can_be_compared(entry.first, entry.second, now);
         });
}

// Several lanes can report one burst of losses at once, so the spell must also have lasted.
bool Shedding::keeps_losing_packets() const {
  return memory_.header().link.lossy_readings >= kLossyReadings && losses_.readings >= kLossyReadings;
}

// ---- Inquiries ----

void Shedding::begin_inquiry(Instant now) {
  const std::vector<NodeId> references = sample_of_others(view_, self_, kReferences);
  if (references.size() < kLeastReferences) {
    if (is_shed()) propose(EventKind::reoccupy);  // So few cannot spare this one.
    return rest(now);
  }
  inquiry_ = Inquiry{now, job_rate_, std::nullopt, {references.begin(), references.end()}};
  if (keeps_losing_packets()) inquiry_->lossy_rate = losses_.sum_of_rates / losses_.readings;
  losses_.judged = keeps_losing_packets();
  // That test gives no verdict, but one lucky test after it must not end the series.
  if (!is_shed() && !is_in_series() && was_outdone(now)) own_rates_.push_back(test_.rate());
  // Nobody probes a node that has shed. Testing along with its references, it would get only a share of their links.
  if (!is_shed()) ask_references();
  begin_test(now);
}

void Shedding::ask_references() {
  inquiry_->has_asked = true;
  for (NodeId node : inquiry_->awaited) outbox_.send(node, wire::AskSpeed{}, {});
  listeners_.insert(inquiry_->awaited.begin(), inquiry_->awaited.end());
}

void Shedding::begin_test(Instant now) {
  test_.begin(now, lease());
  watchdog_.call_roll(now);
}

void Shedding::on_ask_speed(NodeId from, Instant now) {
  listeners_.insert(from);
  if (!test_.is_running() && !test_.has_result_since(now - lease() / 2)) begin_test(now);
}

void Shedding::tell_result(Instant now) {
  const std::set<NodeId> listeners = std::exchange(listeners_, {});
  if (!test_.has_result_since(now - lease())) return;
  for (NodeId node : listeners)
    outbox_.send(node, wire::Speed{.rate = test_.rate(), .room = heap_.room().least(), .is_lossy = is_lossy()}, {});
}

void Shedding::on_speed(NodeId from, const wire::Speed& speed) {
  if (inquiry_ && inquiry_->awaited.erase(from) != 0)
    inquiry_->references.push_back(speed);
  else
    asker_ = {speed.rate, outbox_.now()};
}

void Shedding::end_inquiry(Instant now) {
  const Inquiry inquiry = *std::exchange(inquiry_, std::nullopt);
  if (inquiry.references.size() < kLeastReferences || !test_.has_result_since(inquiry.began)) return pass_over(now);
  for (const wire::Speed& reference : inquiry.references) reference_rates_.push_back(reference.rate);
  usual_rate_ = median(reference_rates_);
  best_usual_rate_ = std::max(best_usual_rate_, usual_rate_);
  usual_until_ = now + kLeasesBelieved * rest_in_leases_ * lease();
  if (is_shed())
    judge_while_shed(inquiry, now);
  else
    judge_at_work(inquiry, now);
}

// The inquiry says nothing either way. A rest would undo the verdicts so far, and put off the next ones.
void Shedding::pass_over(Instant now) {
  if ((!is_shed() && !is_in_series()) || ++inquiries_in_vain_ > kMostInquiriesInVain) return rest(now);
  next_inquiry_ = is_shed() ? now + lease() : now;
}

void Shedding::forget_verdicts() {
  verdicts_in_a_row_ = 0;
  own_rates_.clear();
  reference_rates_.clear();
}

void Shedding::rest(Instant now) {
  forget_verdicts();
  bad_results_ = 0;
  rest_in_leases_ = std::min(2 * rest_in_leases_, kLongestRestInLeases);
  next_inquiry_ = now + (is_shed() ? rest_in_leases_ : std::min(rest_in_leases_, kLongestRestAtWork)) * lease();
}

// ---- Verdicts ----

void Shedding::judge_at_work(const Inquiry& inquiry, Instant now) {
  // A full link drops packets too, and is judged by its speed alone.
  const bool loses_with_room = inquiry.lossy_rate && 4 * *inquiry.lossy_rate < 3 * test_.rate();
  const auto is_clean = [](const wire::Speed& reference) { return !reference.is_lossy; };
  const bool alone_is_lossy = loses_with_room && std::ranges::all_of(inquiry.references, is_clean);
  // The job's rate is older and burstier than the test's, so it clears a link only if it is close to the usual.
  const bool job_was_fast = inquiry.job_rate * kRecoveredWithin >= usual_rate_;
  if (!test_.was_busy()) own_rates_.push_back(test_.rate());
  const bool is_slow_overall =
      std::reduce(own_rates_.begin(), own_rates_.end()) * kSlowBy < own_rates_.size() * usual_rate_;
  // The link may have slowed just as the inquiry began, so the job gets a lease in which to be fast again.
  if (is_slow_overall && job_was_fast && !alone_is_lossy && own_rates_.size() == 1 && !test_.was_busy()) {
    next_inquiry_ = now + lease();
    return;
  }
  if (!((is_slow_overall && !job_was_fast) || alone_is_lossy) || !others_can_take_over(inquiry)) return rest(now);
  if (!alone_is_lossy && (test_.was_busy() || !is_far_slower(test_.rate()))) return pass_over(now);
  inquiries_in_vain_ = 0;
  if (!alone_is_lossy && ++verdicts_in_a_row_ < kVerdictsToShed) return;
  shed(alone_is_lossy, now);
}

void Shedding::on_far_behind(Instant now) {
  if (is_shed() || now < shed_again_at_ || watchdog_.is_ailing() || shares_its_link() || count_takers() == 0) return;
  inquiry_.reset();
  shed(false, now);
}

void Shedding::shed(bool for_losses, Instant now) {
  propose(EventKind::vacate);
  shed_again_at_ = now + kLeastLeasesShed * lease();
  shed_for_losses_ = for_losses;
  forget_verdicts();
  rest_in_leases_ = kLeastLeasesShed;
  next_inquiry_ = now + (kLeastLeasesShed << std::min(times_shed_++, 8)) * lease();
}

void Shedding::judge_while_shed(const Inquiry& inquiry, Instant now) {
  inquiries_in_vain_ = 0;
  // The last reading can be as old as the time when the link was slow, and dropped packets because it was full.
  const bool loses_packets = shed_for_losses_ ? is_lossy() : keeps_losing_packets();
  if (test_.rate() * kRecoveredWithin < usual_rate_ || loses_packets) {
    if (++bad_results_ == kBadResultsToRest) return rest(now);
    // One test is a noisy sample, and a rest would keep a mended node idle for twice as long.
    forget_verdicts();
    next_inquiry_ = inquiry.began + 2 * lease();
    return;
  }
  next_inquiry_ = inquiry.began + 3 * lease();
  if (++verdicts_in_a_row_ < kVerdictsToReturn) return;
  propose(EventKind::reoccupy);
  forget_verdicts();
  bad_results_ = 0;
  rest_in_leases_ = 1;
}

bool Shedding::is_far_slower(std::uint64_t rate) const { return rate * kSlowBy < usual_rate_; }

// Such a node could measure only its share of the link, and would blame the link for its neighbours' traffic.
bool Shedding::shares_its_link() const {
  for (NodeId node{0}; raw(node) < view_.layout().nodes(); node = NodeId{raw(node) + 1})
    if (node != self_ && view_.is_live(node) && !view_.are_apart(node, self_)) return true;
  return false;
}

// The nodes that would take over its copies. There are none if more than a third of all would be vacating.
std::uint64_t Shedding::count_takers() const {
  std::uint64_t staying = 0, leaving = 1;
  for (NodeId node{0}; raw(node) < view_.layout().nodes(); node = NodeId{raw(node) + 1})
    if (node != self_ && view_.is_live(node)) ++(view_.is_vacating(node) ? leaving : staying);
  return staying < 2 * leaving ? 0 : staying;
}

// The references stand for all. Each must have room for its share of this node's copies, and for as much again.
bool Shedding::others_can_take_over(const Inquiry& inquiry) const {
  const std::uint64_t staying = count_takers();
  if (staying == 0) return false;

  std::uint64_t held = 0, largest = 0;
  for (Rank rank{0}; raw(rank) < view_.layout().ranks(); rank = Rank{raw(rank) + 1}) {
    const Placement shard = view_.placement(shard_of(rank, false));
    if (shard.primary != self_ && shard.mirror != self_) continue;
    held += memory_.entry(rank).copy_bytes;
    largest = std::max(largest, memory_.entry(rank).copy_bytes.load());
  }
  const std::uint64_t needed = std::max(2 * held / staying, largest);
  return std::ranges::all_of(inquiry.references,
                             [needed](const wire::Speed& reference) { return reference.room >= needed; });
}

}  // namespace ferry
