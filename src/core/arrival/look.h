// What a launcher of a job that may grow sees of the others. The meeting place only says where to call them.
#pragma once

#include <cstdint>
#include <set>
#include <string>
#include <vector>

#include "base/time/clock.h"

namespace ferry {

// A launcher that is in a job looks after its badge this often, and puts it back if the meeting place has lost it.
inline constexpr Duration kTendBadgeEvery = 1s;
inline constexpr Duration kTimeToShowUp = 3 * kTendBadgeEvery;

// Those who saw the same badges and want the same number want the same generation, which only one of them gets.
struct BadgeId {
  std::uint32_t machine = 0, generation = 0;
  auto operator<=>(const BadgeId&) const = default;
};

// Only `ended` is a proof. A refusal may be a firewall's, and silence a cut or a suspended machine.
enum class Presence : std::uint8_t { answers, paused, silent, refuses, ended };

struct BadgeHolder {
  BadgeId badge;
  std::string name;  // A launcher takes a new one with each number.
  std::string run;   // Of the job that it is in, or is about to be in. Empty while it gathers.
  Presence presence = Presence::silent;
  std::set<std::uint32_t> free;  // The numbers that it says the job's log has freed.

  [[nodiscard]] bool answers() const { return presence == Presence::answers; }
};

struct Look {
  std::vector<BadgeHolder> holders;
  std::set<std::string> decided;  // The runs whose decisions could be read.
};

}  // namespace ferry
