#include "launcher/badge.h"

#include <spdlog/spdlog.h>

#include <condition_variable>
#include <sstream>

#include "launcher/dismissals.h"
#include "net/secret.h"

namespace ferry {
namespace {

constexpr const char* kQuestion = "question";  // Of a launcher of another version (beacon.h).

}  // namespace

BadgeText BadgeText::parse(const std::string& text) {
  BadgeText parsed;
  std::string word;
  std::istringstream(text) >> word >> parsed.beacon.address >> parsed.beacon.port;
  const Who who = Who::parse(word);
  parsed.name = who.name;
  parsed.run = word.empty() ? "" : who.run;
  return parsed;
}

std::string BadgeText::format() const { return fmt::format("{}/{} {} {}\n", name, run, beacon.address, beacon.port); }

std::string badge_name(BadgeId id) { return fmt::format("{}-{}", id.machine, id.generation); }

std::optional<BadgeId> badge_named(const std::string& name) {
  BadgeId id;
  char dash = 0;
  if (std::istringstream(name) >> id.machine >> dash >> id.generation) return id;
  return {};
}

void remove_badge_of(MeetingPlace& place, BadgeId id, const std::string& launcher) try {
  const std::optional<std::string> text = place.read_badge(badge_name(id));
  if (text && BadgeText::parse(*text).name == launcher) place.remove_badge(badge_name(id));
} catch (const std::runtime_error& error) {
  spdlog::debug("{}", error.what());
}

Badge::Badge(std::unique_ptr<MeetingPlace> place, Endpoint listen) : place_(std::move(place)), beacon_(listen) {
  take_off();
}

std::optional<std::uint32_t> Badge::put_on(const std::vector<BadgeId>& choices, const std::string& run) {
  text_.run = run;
  tell_of({});
  for (const BadgeId choice : choices) {
    id_ = choice;
    is_worn_ = true;  // A write that fails may have landed.
    if (place_->add_badge(badge_name(id_), text_.format())) return id_.machine;
  }
  return {};
}

// The launcher is never without a badge meanwhile.
void Badge::name_run(const std::string& run) {
  if (std::exchange(text_.run, run) == run) return;
  tell_of({});
  const BadgeId before = id_;
  add_next_generation();
  remove_badge_of(*place_, before, text_.name);
}

void Badge::keep_up() { tender_ = std::jthread(std::bind_front(&Badge::tend, this)); }

void Badge::add_next_generation() {
  ++id_.generation;
  while (!place_->add_badge(badge_name(id_), text_.format())) ++id_.generation;
}

void Badge::put_back() {
  const Dismissals dismissals(*place_, id_.machine);
  if (dismissals.has(text_.name) && !place_->read_decision(text_.run)) {
    left_behind_at_ = std::min(left_behind_at_.load(), Clock::now());
    return;
  }
  left_behind_at_ = kNever;
  dismissals.remove(text_.name);
  add_next_generation();
}

void Badge::tend(const std::stop_token& stop) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any sleeper;
  for (Duration rest = kTendBadgeEvery; !sleeper.wait_for(lock, stop, rest, [&] { return stop.stop_requested(); });) {
    try {
      const std::optional<std::string> found = place_->read_badge(badge_name(id_));
      if (!found || BadgeText::parse(*found).name != text_.name) put_back();
      if (left_behind_at_.load() == kNever && place_->read_badge(kQuestion)) place_->remove_badge(kQuestion);
      rest = kTendBadgeEvery;
    } catch (const std::exception& error) {
      spdlog::debug("{}", error.what());
      rest = kTendBadgeEvery / 4;
    }
  }
}

void Badge::take_off() {
  tender_ = {};
  left_behind_at_ = kNever;
  if (std::exchange(is_worn_, false)) {
    remove_badge_of(*place_, id_, text_.name);
    Dismissals(*place_, id_.machine).remove(text_.name);
  }
  text_ = {.name = random_name(), .beacon = beacon_.endpoint()};
  tell_of({});
}

}  // namespace ferry
