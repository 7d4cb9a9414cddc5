// A launcher's note in the meeting place of a job that may grow. It is named NUMBER-GENERATION, and says where the
// launcher's beacon is and which run it is in. core/arrival/approach.h has the rules.
#pragma once

#include <atomic>

#include "launcher/beacon.h"
#include "store/meeting.h"

namespace ferry {

struct BadgeText {
  std::string name;
  Endpoint beacon;
  std::string run;

  static BadgeText parse(const std::string& text);  // As much of it as has been written.
  [[nodiscard]] std::string format() const;
};

std::string badge_name(BadgeId id);
std::optional<BadgeId> badge_named(const std::string& name);

// Names of badges are used again, so this leaves that of any other launcher alone. It does what it can.
void remove_badge_of(MeetingPlace& place, BadgeId id, const std::string& launcher);

class Badge {
 public:
  // The place is this badge's alone, since a thread of its own uses it.
  Badge(std::unique_ptr<MeetingPlace> place, Endpoint listen);
  ~Badge() { take_off(); }
  Badge(const Badge&) = delete;
  Badge& operator=(const Badge&) = delete;

  [[nodiscard]] const std::string& name() const { return text_.name; }
  [[nodiscard]] const std::string& run() const { return text_.run; }

  // These two throw std::runtime_error. The first returns the number, if it could have one of them.
  std::optional<std::uint32_t> put_on(const std::vector<BadgeId>& choices, const std::string& run);
  void name_run(const std::string& run);
  void keep_up();  // From now on it puts the badge back if the place loses it, and answers questions there.
  void tell_of(const std::set<std::uint32_t>& free) { beacon_.say(text_.name, text_.run, free); }
  void take_off();  // The launcher then has a new name.
  // When it found that its job has ended without it. kNever if it has not.
  [[nodiscard]] Instant left_behind_at() const { return left_behind_at_; }

 private:
  void add_next_generation();
  void put_back();
  void tend(const std::stop_token& stop);

  const std::unique_ptr<MeetingPlace> place_;
  Beacon beacon_;
  BadgeText text_;
  bool is_worn_ = false;
  std::atomic<Instant> left_behind_at_ = kNever;
  BadgeId id_;           // The tender's, while that runs.
  std::jthread tender_;  // The place may hang.
};

}  // namespace ferry
