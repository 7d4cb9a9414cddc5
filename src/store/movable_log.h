// A log that goes on in another store when it says so itself.
//
// An event `log_moves` is the last that counts in its store, so every listener changes over at the same place. What the
// old store takes or confirms after it is ignored, and what had not landed by then is appended again.
#pragma once

#include <mutex>
#include <vector>

#include "store/embedded.h"

namespace ferry {

class MovableLog final : public EventLog {
 public:
  // `moves` is how often the log had moved before it came to the `first` store.
  MovableLog(Listener listener, const LogFactory& first, std::uint32_t moves);

  void append(const Event& event) override;
  void confirm(Instant asked) override;

  bool is_stalled();  // Whether events have been waiting since the last call, and none of them has landed.

  // Whether the event moves a log that has moved so often. Of rival proposals, only the first does.
  static bool is_move(const Event& event, std::uint32_t moves) {
    return event.kind == EventKind::log_moves && event.epoch == moves + 1;
  }
  // Once after each move, and not from the listener. The `next` store must deliver what follows that event.
  void follow(const LogFactory& next);

 private:
  void on_events(std::span<const Event> events);

  const Listener listener_;
  std::uint32_t moves_;
  bool has_moved_ = false;  // These two are for the store's thread.

  std::mutex mutex_;
  std::vector<Event> unlanded_;
  bool was_waiting_ = false;
  std::unique_ptr<EventLog> store_;
};

}  // namespace ferry
