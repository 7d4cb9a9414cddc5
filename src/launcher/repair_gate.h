// Fences after a failover wait for the end of a repair, and then promise that another crash loses nothing. That must
// hold for the log too. So while the log is on its way to a safer store, the agents' events stop here at the first such
// end.
#pragma once

#include <memory>
#include <mutex>
#include <vector>

#include "store/event_log.h"

namespace ferry {

class RepairGate final : public EventLog {
 public:
  explicit RepairGate(std::unique_ptr<EventLog> log) : log_(std::move(log)) {}

  void append(const Event& event) override {
    const std::lock_guard lock(mutex_);
    if (is_shut_ && (event.kind == EventKind::repaired || !waiting_.empty())) return waiting_.push_back(event);
    log_->append(event);
  }
  void confirm(Instant asked) override { log_->confirm(asked); }

  void set_shut(bool is_shut) {
    const std::lock_guard lock(mutex_);
    is_shut_ = is_shut;
    if (is_shut) return;
    for (const Event& event : waiting_) log_->append(event);
    waiting_.clear();
  }

 private:
  const std::unique_ptr<EventLog> log_;
  std::mutex mutex_;
  std::vector<Event> waiting_;
  bool is_shut_ = false;
};

}  // namespace ferry
