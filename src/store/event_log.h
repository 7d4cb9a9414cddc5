// The view store: one totally ordered, append-only log of events. It does not interpret them.
#pragma once

#include <functional>
#include <span>

#include "base/time/clock.h"
#include "core/view/event.h"

namespace ferry {

// No call blocks. Every call may be made from any thread.
class EventLog {
 public:
  // Called one at a time, from a thread of the log's own.
  struct Listener {
    // The next events. Every listener of a job sees the same events in the same order, from the first.
    std::function<void(std::span<const Event>)> on_events;
    // Answers confirm(asked): every event that anybody had seen before that call has now been delivered.
    std::function<void(Instant asked)> on_confirmed;
    // A message to or from the log failed its checksum, and will be sent again.
    std::function<void()> on_damage = [] {};
  };

  virtual ~EventLog() = default;
  // Keeps trying, through any outage, until the event is in the log at least once. One caller's events keep their
  // order.
  virtual void append(const Event& event) = 0;
  // May go unanswered. `asked` is only handed back.
  virtual void confirm(Instant asked) = 0;
};

}  // namespace ferry
