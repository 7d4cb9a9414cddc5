#pragma once

#include <gtest/gtest.h>

#include <atomic>
#include <climits>
#include <map>
#include <memory>
#include <mutex>
#include <vector>

#include "store/child.h"
#include "store/embedded.h"
#include "store/trust.h"

namespace ferry::test {

// An event with an identity: the `number`th of its writer.
inline Event numbered(std::uint32_t writer, std::uint32_t number) {
  return {.kind = EventKind::promote, .author = NodeId{writer}, .epoch = number};
}

// One client of a log, and all that it has been told.
class Recorder {
 public:
  explicit Recorder(const LogFactory& factory)
      : log_(factory({.on_events =
                          [this](std::span<const Event> events) {
                            const std::lock_guard lock(mutex_);
                            events_.insert(events_.end(), events.begin(), events.end());
                          },
                      .on_confirmed =
                          [this](Instant asked) {
                            const std::lock_guard lock(mutex_);
                            seen_when_confirmed_[asked] = events_.size();
                          }})) {}

  EventLog* operator->() { return log_.get(); }

  std::vector<Event> events() const {
    const std::lock_guard lock(mutex_);
    return events_;
  }
  std::size_t size() const {
    const std::lock_guard lock(mutex_);
    return events_.size();
  }
  void await_size(std::size_t wanted) const {
    await(std::to_string(wanted) + " events", [&] { return size() >= wanted; });
  }
  bool has_confirmation_since(Instant asked) const {
    const std::lock_guard lock(mutex_);
    return seen_when_confirmed_.lower_bound(asked) != seen_when_confirmed_.end();
  }

  // Asks until it is answered. Returns how many events had been delivered by then.
  std::size_t confirm() {
    const Instant first = Clock::now();
    await("a confirmation", [&] { return has_confirmation_since(first) || (log_->confirm(Clock::now()), false); });
    const std::lock_guard lock(mutex_);
    return seen_when_confirmed_.lower_bound(first)->second;
  }

 private:
  mutable std::mutex mutex_;
  std::vector<Event> events_;
  std::map<Instant, std::size_t> seen_when_confirmed_;
  std::unique_ptr<EventLog> log_;
};

// Stands for the other launchers, which have not answered until the test says so.
struct ScriptedTrust {
  static constexpr Duration kAbsence = 500ms;
  Trust trust() {
    return {.on_contact = [this](Duration absence) { absences += absence >= kAbsence; },
            .may_act = [this](bool has_lost) { return losses += has_lost, is_given && absences <= forgiven; },
            .on_break = [this](Duration) { ++absences; }};
  }
  std::atomic<bool> is_given = false;
  std::atomic<int> absences = 0, losses = 0;
  std::atomic<int> forgiven = INT_MAX;  // So many absences.
};

// How far each writer has got. An event may come again, but never before its predecessor.
inline std::map<NodeId, std::uint32_t> progress_in(const std::vector<Event>& events) {
  std::map<NodeId, std::uint32_t> next;
  for (const Event& event : events) {
    EXPECT_LE(event.epoch, next[event.author]) << "writer " << raw(event.author);
    next[event.author] += event.epoch == next[event.author];
  }
  return next;
}

}  // namespace ferry::test
