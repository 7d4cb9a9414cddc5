// Reads the badges in a meeting place, and calls their holders.
#pragma once

#include "launcher/badge.h"

namespace ferry {

class Lookout {
 public:
  Lookout(std::unique_ptr<MeetingPlace> place, Duration lease) : place_(std::move(place)), lease_(lease) {}

  // Waits up to a lease for the holders, but not again for one that has let it wait. Throws std::runtime_error.
  Look look();
  void remove(const BadgeHolder& holder) { remove_badge_of(*place_, holder.badge, holder.name); }
  MeetingPlace& place() { return *place_; }
  void move_to(std::unique_ptr<MeetingPlace> place) { place_ = std::move(place); }
  // As of the last look, by run.
  [[nodiscard]] const std::map<std::string, MeetingPlace::Call>& decisions() const { return decisions_; }

 private:
  struct Line {
    std::optional<BeaconCall> call;
    Presence last = Presence::answers;
  };
  bool hear(BadgeHolder& holder);
  void read_decisions(Look& look);

  std::unique_ptr<MeetingPlace> place_;
  Duration lease_;
  std::map<std::pair<BadgeId, std::string>, Line> lines_;
  std::map<std::string, MeetingPlace::Call> decisions_;
};

}  // namespace ferry
