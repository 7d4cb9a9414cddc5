#include "core/arrival/approach.h"

#include <algorithm>
#include <tuple>
#include <utility>

namespace ferry {
namespace {

// More time between two looks may have been an outage, in which nobody could put a badge back.
constexpr Duration kLongestGap = kTendBadgeEvery / 2;

}  // namespace

Approach::Step Approach::on_look(Look look, const std::string& name, const std::string& attended, Instant now) {
  remember(look, now);
  std::erase_if(look.holders, [](const BadgeHolder& one) { return one.presence == Presence::ended; });
  const auto is_in_job = [&](const BadgeHolder& one) {
    return !one.run.empty() && one.run != attended && one.name != name;
  };
  const auto guide = std::ranges::max_element(look.holders, {}, [&](const BadgeHolder& one) {
    return std::tuple(is_in_job(one), one.answers(), one.presence == Presence::paused, look.decided.contains(one.run));
  });
  if (guide != look.holders.end() && is_in_job(*guide)) {
    quiet_for_ = {};
    has_seen_job_ |= look.decided.contains(guide->run);
    return join(look, name, *guide);
  }
  // A job that ends takes its decision with it. One that was killed leaves it, and is begun again. Machine 0 then
  // removes it, so those who have answered its call leave this question to it.
  const auto own = std::ranges::find(look.holders, name, &BadgeHolder::name);
  const bool is_guest = !attended.empty() && own != look.holders.end() && own->badge.machine != 0;
  if (config_.only_joins || (has_seen_job_ && look.decided.empty() && !is_guest))
    return {.action = quiet_for_ >= kTimeToShowUp ? Action::give_up : Action::await_decision};
  return gather(look, name);
}

void Approach::remember(const Look& look, Instant now) {
  quiet_for_ += std::min<Duration>(now - looked_at_.value_or(now), kLongestGap);
  looked_at_ = now;
  const std::map<std::string, Instant> before = std::exchange(unheard_since_, {});
  for (const BadgeHolder& one : look.holders) {
    if (one.presence == Presence::ended && !one.run.empty()) orphaned_.insert(one.badge.machine);
    if (!one.answers()) unheard_since_[one.name] = before.contains(one.name) ? before.at(one.name) : now;
  }
}

Approach::Step Approach::join(const Look& look, const std::string& name, const BadgeHolder& guide) {
  if (!guide.answers() && guide.presence != Presence::paused) return {.action = Action::await_answer, .run = guide.run};
  if (!look.decided.contains(guide.run)) return {.action = Action::await_decision, .run = guide.run};

  std::set<std::uint32_t> free = std::exchange(orphaned_, {}), worn;
  for (const BadgeHolder& one : look.holders) {
    if (one.run == guide.run) free.insert(one.free.begin(), one.free.end());
    if (one.name != name) worn.insert(one.badge.machine);
  }
  // One that answers is about to claim its number, or to start its agents again, unless it calls that free itself.
  for (const BadgeHolder& one : look.holders)
    if (one.answers() && one.name != name && !one.run.empty() && !one.free.contains(one.badge.machine))
      free.erase(one.badge.machine);
  std::vector<std::uint32_t> numbers;
  for (std::uint32_t number = 0; number < config_.most; ++number)
    if (free.contains(number) || (!guide.answers() && !worn.contains(number))) numbers.push_back(number);
  std::stable_partition(numbers.begin(), numbers.end(), [&](std::uint32_t number) { return !worn.contains(number); });
  return take(look, numbers, guide.run);
}

Approach::Step Approach::gather(const Look& look, const std::string& name) const {
  const std::vector<std::uint32_t> open = open_numbers(look, name);
  const auto own = std::ranges::find(look.holders, name, &BadgeHolder::name);
  if (own == look.holders.end()) return take(look, open, "");
  const bool has_rival = std::ranges::any_of(look.holders, [&](const BadgeHolder& one) {
    return one.name != name && one.badge.machine == own->badge.machine && (one.answers() || one.badge > own->badge);
  });
  const bool lacks_host = own->badge.machine != 0 && !open.empty() && open.front() == 0;
  if (!config_.number && (has_rival || lacks_host)) return take(look, open, "");

  Step step{.action = Action::gather, .may_begin = quiet_for_ >= kTimeToShowUp};
  for (const BadgeHolder& one : look.holders)
    if (one.answers()) step.present[one.badge.machine] = one.name;
  step.present[own->badge.machine] = name;
  return step;
}

// Machine 0 decides, so its number goes first. Only a launcher that hears enough others to begin takes a number from
// one that it does not hear. Otherwise one that is cut off would keep the rest from beginning.
std::vector<std::uint32_t> Approach::open_numbers(const Look& look, const std::string& name) const {
  std::set<std::uint32_t> worn, kept, heard;
  for (const BadgeHolder& one : look.holders) {
    if (one.name == name) continue;
    worn.insert(one.badge.machine);
    if (one.answers()) heard.insert(one.badge.machine);
    if (one.answers() || looked_at_ < unheard_since_.at(one.name) + kTimeToShowUp) kept.insert(one.badge.machine);
  }
  const std::set<std::uint32_t>& closed = heard.size() + 1 >= config_.least ? kept : worn;
  std::vector<std::uint32_t> numbers;
  for (std::uint32_t number = 0; number < config_.most; ++number)
    if (!closed.contains(number)) numbers.push_back(number);
  std::stable_partition(numbers.begin(), numbers.end(),
                        [&](std::uint32_t number) { return number == 0 || !worn.contains(number); });
  return numbers;
}

Approach::Step Approach::take(const Look& look, std::vector<std::uint32_t> numbers, const std::string& run) const {
  if (config_.number) numbers = {*config_.number};
  std::map<std::uint32_t, std::uint32_t> next;
  for (const BadgeHolder& one : look.holders)
    next[one.badge.machine] = std::max(next[one.badge.machine], one.badge.generation + 1);
  Step step{.action = numbers.empty() ? Action::await_number : Action::take, .run = run};
  for (const std::uint32_t number : numbers) step.choices.push_back({.machine = number, .generation = next[number]});
  return step;
}

}  // namespace ferry
