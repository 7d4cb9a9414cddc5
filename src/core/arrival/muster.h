// What a launcher that is in a job makes of the others' badges.
#pragma once

#include <algorithm>
#include <map>
#include <utility>

#include "core/arrival/look.h"

namespace ferry {

class Muster {
 public:
  Muster(std::string run, std::string name) : run_(std::move(run)), name_(std::move(name)) {}

  // Whether the badge may be removed. `released` are the numbers that the log has taken from their holders.
  [[nodiscard]] bool is_stale(const BadgeHolder& one, const std::set<std::uint32_t>& released) const {
    if (one.answers() || one.name == name_) return false;
    return one.presence == Presence::ended || one.run.empty() ||
           (one.run == run_ && released.contains(one.badge.machine));
  }

  // Of the first machines whose agents have yet to join, those without which the job should start. They hold nothing,
  // and the log ignores this for any that has joined meanwhile.
  std::set<std::uint32_t> dropouts(const Look& look, std::set<std::uint32_t> awaited, Duration expel, Instant now) {
    std::map<std::uint32_t, Presence> best;
    for (const BadgeHolder& one : look.holders) {
      if (one.run != run_) continue;
      Presence& presence = best.emplace(one.badge.machine, one.presence).first->second;
      presence = std::min(presence, one.presence);
    }
    std::erase_if(awaited, [&](std::uint32_t machine) {
      const Presence presence = best.contains(machine) ? best.at(machine) : Presence::ended;
      if (presence == Presence::answers) return missed_since_.erase(machine), true;
      const Instant since = missed_since_.emplace(machine, now).first->second;
      return now - since < (presence >= Presence::refuses ? kTimeToShowUp : expel);
    });
    return awaited;
  }

 private:
  std::string run_, name_;
  std::map<std::uint32_t, Instant> missed_since_;
};

}  // namespace ferry
