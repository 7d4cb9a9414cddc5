#include "sim/fleet.h"

namespace ferry::sim {

using Action = Approach::Action;

void Fleet::run_for(Duration duration) {
  for (const Instant until = now_ + duration; now_ < until; now_ += 50ms) {
    std::set<std::string> runs;
    for (Launcher& one : launchers) {
      if (one.runs() && one.due <= now_) step(one);
      if (one.phase == Phase::is_in && has_seat(one)) runs.insert(one.run);
    }
    has_split_ |= runs.size() > 1;
  }
}

// Others take their turns between a look and what follows from it.
void Fleet::step(Launcher& one) {
  one.due = now_ + (one.phase == Phase::is_in ? kTendBadgeEvery : random_.up_to(300ms));
  if (is_place_down) return one.approach.on_failed_look();
  switch (one.phase) {
    case Phase::seeks:
      approach(one);
      if (one.step.action == Action::take) one.phase = Phase::takes;
      if (one.step.action == Action::give_up) one.phase = Phase::has_gone;
      return;
    case Phase::takes:
      return take(one);
    case Phase::gathers:
    case Phase::has_named_run:
      return gather(one);
    case Phase::decides:
      return decide(one);
    case Phase::joins:
      return join(one);
    case Phase::is_in:
      return tend(one);
    case Phase::has_gone:
      return;
  }
}

void Fleet::approach(Launcher& one) {
  const Look seen = look(one);
  one.step = one.approach.on_look(seen, one.name, one.attended, now_);
  for (const BadgeHolder& holder : seen.holders)
    if (holder.presence == Presence::ended) place.badges.erase(holder.badge);
}

void Fleet::take(Launcher& one) {
  start_over(one);
  for (const BadgeId choice : one.step.choices) {
    if (!place.badges.emplace(choice, BadgeHolder{.badge = choice, .name = one.name, .run = one.step.run}).second)
      continue;
    one.badge = choice;
    one.run = one.step.run;
    one.phase = one.run.empty() ? Phase::gathers : Phase::joins;
    if (one.run.empty() && choice.machine == 0) one.attended = place.open_run = new_name();
    return;
  }
}

void Fleet::gather(Launcher& one) {
  if (const auto decision = place.decisions.find(one.attended); decision != place.decisions.end()) {
    const auto chosen = decision->second.find(one.badge.machine);
    if (chosen == decision->second.end() || chosen->second != one.name) return start_over(one);
    one.run = one.attended;
    one.phase = Phase::joins;
    return wear_anew(one);
  }
  const bool hosts = one.badge.machine == 0;
  if (!hosts && !place.decisions.contains(place.open_run)) one.attended = place.open_run;
  const auto called = one.step.present;
  approach(one);
  if (one.step.action != Action::gather || (hosts && place.open_run != one.attended)) return start_over(one);
  if (one.phase == Phase::has_named_run) {
    if (!one.step.may_begin || one.step.present != called) return start_over(one);
    one.phase = Phase::decides;
  } else if (hosts && one.step.may_begin && one.step.present.size() >= least_) {
    one.run = one.attended;
    one.phase = Phase::has_named_run;
    wear_anew(one);
  }
}

void Fleet::decide(Launcher& one) {
  place.decisions[one.run] = one.step.present;
  for (const auto& [number, name] : one.step.present) logs_[one.run][number] = {.name = name};
  one.phase = Phase::joins;
}

void Fleet::join(Launcher& one) {
  const auto admits = [&](const Launcher& any) {
    return any.run == one.run && any.phase != Phase::has_gone && has_seat(any);
  };
  if (std::ranges::none_of(launchers, admits)) return start_over(one);  // The job has ended.
  Seat& seat = logs_.at(one.run).emplace(one.badge.machine, Seat{.name = one.name}).first->second;
  if (seat.name != one.name) {
    ++void_claims_;
    return start_over(one);
  }
  seat.heard_at = now_;
  one.phase = Phase::is_in;
  one.muster.emplace(one.run, one.name);
}

void Fleet::tend(Launcher& one) {
  Log& log = logs_.at(one.run);
  if (!has_seat(one) || !one.muster) {
    one.phase = Phase::has_gone;
    return take_off(one);
  }
  if (!place.badges.contains(one.badge) || place.badges[one.badge].name != one.name) wear_anew(one);
  if (random_.one_in(2)) place.decisions.try_emplace(one.run);  // It comes back later, with the log.
  std::set<std::uint32_t> awaited;
  const bool has_slept = log.at(one.badge.machine).heard_at < now_ - kTimeToShowUp;
  for (auto& [number, seat] : log) {
    const auto holder = std::ranges::find(launchers, seat.name, &Launcher::name);
    if (!seat.heard_at)
      awaited.insert(number);
    else if (has_slept || (holder != launchers.end() && holder->runs() && holder->side == one.side))
      seat.heard_at = now_;
  }
  std::erase_if(log, [&](const auto& seat) { return seat.second.heard_at.value_or(now_) < now_ - kExpel; });
  const Look seen = look(one);
  for (const std::uint32_t number : one.muster->dropouts(seen, awaited, kExpel, now_)) log.erase(number);
  for (const BadgeHolder& holder : seen.holders)
    if (one.muster->is_stale(holder, free_numbers(one.run))) place.badges.erase(holder.badge);
}

bool Fleet::has_seat(const Launcher& one) const {
  const Log& log = logs_.at(one.run);
  return log.contains(one.badge.machine) && log.at(one.badge.machine).name == one.name;
}

void Fleet::take_off(Launcher& one) {
  std::erase_if(place.badges,
                [&](const auto& worn) { return worn.first == one.badge && worn.second.name == one.name; });
}

void Fleet::start_over(Launcher& one) {
  take_off(one);
  one.phase = Phase::seeks;
  one.name = new_name();
  one.run = one.attended = "";
}

void Fleet::wear_anew(Launcher& one) {
  take_off(one);
  ++one.badge.generation;
  while (place.badges.contains(one.badge)) ++one.badge.generation;
  place.badges[one.badge] = {.badge = one.badge, .name = one.name, .run = one.run};
}

Look Fleet::look(const Launcher& from) {
  Look seen;
  for (auto [badge, holder] : place.badges) {
    const auto one = std::ranges::find(launchers, holder.name, &Launcher::name);
    holder.presence = Presence::ended;
    if (one != launchers.end()) holder.presence = one->side == from.side ? one->presence : Presence::silent;
    if (holder.answers() && !one->runs()) holder.presence = Presence::refuses;
    if (holder.answers()) holder.run = one->run;
    if (holder.answers() && one->phase == Phase::is_in) holder.free = free_numbers(one->run);
    for (const auto& [run, first] : place.decisions)
      if (first.contains(badge.machine) && first.at(badge.machine) == holder.name) holder.run = run;
    seen.holders.push_back(holder);
  }
  for (const auto& [run, first] : place.decisions) seen.decided.insert(run);
  return seen;
}

std::set<std::uint32_t> Fleet::free_numbers(const std::string& run) {
  std::set<std::uint32_t> free;
  for (std::uint32_t number = 0; number < most_; ++number)
    if (!logs_.at(run).contains(number)) free.insert(number);
  return free;
}

}  // namespace ferry::sim
