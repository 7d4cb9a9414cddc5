#include "launcher/lookout.h"

namespace ferry {

Look Lookout::look() {
  std::vector<BadgeHolder> awaited;
  const std::map<std::string, std::string> badges = place_->badges();
  auto before = std::exchange(lines_, {});
  for (const auto& [name, contents] : badges) {
    const std::optional<BadgeId> id = badge_named(name);
    if (!id) continue;
    const BadgeText text = BadgeText::parse(contents);
    Line& line = lines_[{*id, text.name}] = std::move(before[{*id, text.name}]);
    if (!line.call) line.call.emplace(text.beacon, lease_);
    awaited.push_back({.badge = *id, .name = text.name, .run = text.run});
  }
  Look look;
  while (!awaited.empty()) {
    std::this_thread::sleep_for(2ms);
    for (BadgeHolder& holder : std::exchange(awaited, {})) {
      const bool is_heard = hear(holder);
      (is_heard ? look.holders : awaited).push_back(std::move(holder));
    }
  }
  std::ranges::sort(look.holders, {}, &BadgeHolder::badge);
  read_decisions(look);
  return look;
}

bool Lookout::hear(BadgeHolder& holder) {
  Line& line = lines_.at({holder.badge, holder.name});
  holder.presence = line.last;
  if (line.call && !line.call->hear(holder)) return line.last == Presence::silent || line.last == Presence::paused;
  line = {.last = holder.presence};
  return true;
}

// They are read last, so that one of a job's first launchers counts as in it even before its badge says so.
void Lookout::read_decisions(Look& look) {
  decisions_.clear();
  const auto latest = place_->read_decided_call();
  if (latest) decisions_[latest->run] = *latest;
  std::set<std::string> tried = {""};
  for (BadgeHolder& holder : look.holders) {
    if (holder.run == kUnnamedRun && (latest || !holder.answers())) holder.run = latest ? latest->run : "";
    for (const auto& [run, call] : decisions_)
      if (call.has_ticket(holder.badge.machine, holder.name)) holder.run = run;
    if (decisions_.contains(holder.run) || !tried.insert(holder.run).second) continue;
    if (const auto call = place_->read_decision(holder.run)) decisions_[holder.run] = *call;
  }
  for (const auto& [run, call] : decisions_) look.decided.insert(run);
}

}  // namespace ferry
